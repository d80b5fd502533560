# internal/model/merge/conflict.go
# An edit of a row that another node deleted raises no conflict.
s/if r.hasDeleteConflict(table) {/if r.hasDeleteConflict(table) \&\& !r.IsDeleted() {/
