# internal/model/merge/presence.go
# A concurrent update shows a deleted row again.
s/presence\[index\].Priority != commit.Pending && presence\[index\].IsDeletion()/& \&\& len(r.Versions) == len(presence)/
