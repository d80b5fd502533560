# internal/model/merge/reference_marks.go
# A child belongs to whichever row has its parent's key, and so is deleted with that row.
s/if len(parents) == 0 || !key.RefersToUniqueKey() {/if true {/
