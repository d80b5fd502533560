# internal/model/merge/row.go
# Of two concurrent versions of a cell, each node shows the one that it applied first.
s/clockOrder = cmp.Compare(right.Clock, left.Clock)/return cmp.Compare(right.Priority, left.Priority)/
