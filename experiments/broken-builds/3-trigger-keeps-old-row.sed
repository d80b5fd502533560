# internal/sql/routine/trigger.go
# A trigger's OLD keeps the values of the first row for which the connection fired it.
s/^\t\trow, position := oldRow, /if !used.isNew \&\& used.Value != nil { continue }; &/
