# The web console

## Problem

Clinic staff must resolve conflicts and undo mistakes without SQL, on laptops that are offline for weeks. Building
meshdb must need only Go. Every value on a page was typed by somebody, possibly on another node.

## Rendering

| Option | Why not, or why |
|---|---|
| Go templates on the server | A second set of handlers beside the JSON API, each with its own privilege check, and cookies with CSRF protection. Not built. |
| A framework with a bundler | Either `go build` needs npm, or a generated bundle is committed and can go stale. Not built. |
| Plain ES modules over the JSON API | Chosen. The API's privilege checks are the only ones. TypeScript checks the JSDoc types, and caught an undefined variable before the browser test did. |

One function builds elements, and it appends strings as text nodes. The Content-Security-Policy requires Trusted Types
and allows no policy, so a future `innerHTML` throws instead of depending on review.

A view is a function of the URL fragment, and is rendered again after each write. There is no client-side cache to
invalidate.

## Login

The API's rule is that every request except `GET /health` needs the token, but a navigation cannot carry one. `GET /`
from a browser therefore gets the page with status 401, which browsers render. Scripts and style sheets do not load
with that status, so the embedded files under `/console/assets/` return 200. Any other request gets the API's JSON 401.

The login's token is in `sessionStorage`. A cookie would be sent to every port of the host, so the nodes of a local
cluster would overwrite and receive each other's tokens. The cost is a new login in each tab.

## Numbers

`JSON.parse` turns the key 9007199254740993 into 9007199254740992, which is another row. The reviver's source text
would avoid that, but only recent browsers have it. A regular expression that skips strings quotes the unsafe integers
before parsing. The API accepts a key's value as a string, and DECIMAL is a string already.

## What the first version got wrong

- A resolution supersedes every version of a cell, including one that arrived after the page loaded. The console now
  reads the conflicts again before the dry run and before the commit, and refuses if they differ. For "select all" it
  compares only the count. A window of one round trip remains; closing it needs a precondition in the API.
- Resolving a selection with one request for each conflict would have made many commits and could stop halfway. The
  API got `ids`.
- `BEGIN; UPDATE ...` on the query page would have shown the affected rows and then been rolled back with the session.
  `POST /query` now fails in that case.
- The screenshots showed that "patients #2 was deleted" does not tell anybody who that is. Each card now loads the
  row's other values, or its last ones. They are not in the conflict's `detail`, which may hold only what garbage
  collection keeps.
- The sync dialog stayed open until the sync ended, and covered the progress that it should have shown.

## What a trial as staff found

| Fault | Cause | Options, and the choice |
|---|---|---|
| "No open conflicts" beside a badge of 4 | Only the status was polled. | Reloading on each new `commit_set` would clear a selection every 2 s on a server that takes 300 edits/s. A view now repeats its one listing request, and reloads only if the result differs and nothing is selected. History and tables change with most commits, and a search scans the table, so they only show a notice. |
| A repeated search fetched nothing | An unchanged fragment fires no event. | Forms and links to the current address reload the view. |
| Log out left rows on screen | It waited for the node, and then reloaded a page that the node serves. | It now clears the page first, and sends the request with `keepalive`. The reload follows the next login. |
| Back showed a searched name | `replaceState` reaches one history entry, and the browser keeps the rest. | `history.state` also outlives a logout. Such parameters are now random references into `sessionStorage`. |
| No download after `WITH` or a comment | A regular expression classified SQL. | Adding `WITH` to it would have run `WITH ... DELETE` on main unasked. The node's parser decides. |
| "The statements before it ran" | The message counted statements, not commits. | A flag for an open transaction is not enough: failing DDL first commits it. The message follows the session's last commit. |
| "Edit of 1 row" for a deletion | A commit's header names no table. | Counting in `GET /commits` or `/history` would decode an import for each card that mentions it. Titles load in one later request, and are cached. |
| Rounded keys in spreadsheets | They keep 15 digits. | Quotes do not stop the conversion, and `="..."` is a formula, which exports promise not to contain. The apostrophe of the formula guard survives an import. |

Search compared one lowered substring with each column. It now requires each word somewhere in the row, under
`utf8mb4_0900_ai_ci`. Collations here give each rune one weight, so that alone missed stored text with combining accents;
both sides are stripped of them. A search without a match in 100,000 rows of five columns, on a busy shared machine:

| Condition | Seconds, with 0.1 to 0.2 for starting the command |
|---|---|
| Before: `LOWER` of each column | 1.26, 1.17, 1.08 |
| The joined row under the collation | 1.15, 1.08, 1.00 |
| The same without combining marks (chosen) | 1.32, 1.31, 1.46 |

Writing the words as `_utf8mb4 X'...'` failed: the engine kept such a literal binary, and ignored its collation.

## The commit graph

A fixed lane for each node was the first idea, and fails on paper: with 640 nodes it has no bounded width, and an edge
that runs along a node's lane passes through commits that are not its ancestors. Lanes now belong to edges, as in Git
viewers, color identifies the node, and there are at most 12. A search result has no edges.

## Figures

Time from a navigation to the rendered view in headless Chromium, three runs each, with 100,000 open conflicts in a
table of 100,000 rows and 112,026 commits, on a busy shared 32-core machine. The test's polling adds up to a tenth.

| View | Milliseconds |
|---|---|
| Conflicts, first page | 123, 127, 154 |
| Conflicts, last page | 112, 130, 107 |
| History, first page | 97, 83, 49 |
| History, a search that matches nothing | 118, 96, 133 |
| Table, first page | 62, 40, 61 |
| Table, last page | 149, 163, 143 |
| Table, search in all columns | 695, 641, 593 |
| Resolving all 100,000 conflicts: preview, then commit (one run) | 1,232, then 1,148 |

A page of conflicts now waits for its rows, their parents and their duplicates, so that buttons can name them. With 100,020
conflicts, in two sessions of three runs at different loads of the machine:

| View | Milliseconds |
|---|---|
| Conflicts, first page | 288, 241, 210; 139, 166, 155 |
| 20 duplicates, each of which scans its table's conflicts | 715, 741, 682; 391, 385, 387 |
| A row with its conflicts | 142, 121, 115; 98, 87, 92 |
| Preview of deleting 185,000 rows; of a merge that drops 85,000 (one run) | 3,310; 322 |

The history pages by cursor and shows no total, so a page holds 50 commits whatever the log's size. It was not measured
at 10,000,000 commits. Tables page by `OFFSET`, which is linear in the offset but can jump to the last page and needs no
SQL literal for each key type.
