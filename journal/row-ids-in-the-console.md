# Rows that have had one key

**Problem.** A tester (a model) found five ways in which the console confused or joined two patients with one key. The API named rows only by key. A conflict's ID could stand in
for its row, but a preview's conflict does not exist yet, and a deleted row has none.

| Find | Cause |
|---|---|
| A preview labelled Bob's conflict "Yan", and did not mention that Anne returns hidden | The label was loaded by key |
| "Show the record as of" showed the former holder of the key, and no link led to a merged-away patient | The page guessed the past key from the timeline, and queried by key |
| "Select all" gave an unshown prescription to the new holder of its patient's key | Only children of collisions were skipped |
| "Select all" decided two of a collision's three cells | Conflicts were skipped one by one, but the first decision joins the inserts |

**Decision.** Each row that history names carries `row_id`, its birth key and generation, and every link and label uses that. The node, not the page, finds a row in a past
state (`GET /past-row`), and names the row that will hold a key (`key_holder`). That response also has the tables of the time, which ended three warnings about renamed tables and columns.

A request from a page leaves open each unshown conflict that decides between two rows with one key, and skips a collision as a whole. A dry run lists the rows that it joins.

| Rejected | Why |
|---|---|
| `row_id` in listed conflicts too | Nodes of two releases must list conflicts alike, and the conflict's ID already selects its row |
| A timeline of only the one row | An application that saves by `REPLACE` makes a new row each time, and would lose its past. Other rows' entries are labelled instead. |
| Refusing every bulk `keep` of unshown `foreign_key` conflicts | It is the documented way to adopt the children of a reinserted parent. Only a request that states the revisions of a page skips them. |

**Limit.** `other_rows` lists the rows that have the key or were inserted under it. A row that was renumbered to the key and then deleted is reached only from its commits.
