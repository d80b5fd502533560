# internal/model/merge/affirmation.go
# Two resolutions of a duplicate can each delete the row that the other keeps, without a conflict.
s/if !d.row.IsShown() || slices.ContainsFunc/if true || slices.ContainsFunc/
