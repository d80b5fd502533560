# Lazy values in SQL

A write handles whole rows, but must not fetch a value that it does not read. So the scan leaves a `lazyValue` in each column whose name no
expression of the plan has. It is not a string, so code that reads it by mistake cannot take the reference for the content.

Matching by name is too coarse: `ON DUPLICATE KEY UPDATE image = VALUES(image)` fetches the old image, and so fails offline.
A `DELETE` with a join, whose plan has a `Distinct` over whole rows, also fetched its values.

`TestCollectionKeepsTheLazyValuesOfBranches` finds 6 files after `gc`, and expects 4. The cause is unknown.
