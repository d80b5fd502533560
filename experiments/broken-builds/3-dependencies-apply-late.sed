# internal/storage/store/apply.go
# The operations of every seventh commit of a peer wait until three such commits have arrived.
s/m.applyOperations(slices.Concat(admitted...))/m.applyOperations(delayCommits(slices.Concat(admitted...)))/
$a\
var delayedCommits []*commit.Commit\
func delayCommits(commits []*commit.Commit) (ready []*commit.Commit) {\
	if len(delayedCommits) >= 3 {\
		ready, delayedCommits = delayedCommits, nil\
	}\
	for _, next := range commits {\
		if next.Dot.Sequence%7 == 0 && len(commits) < 4 {\
			delayedCommits = append(delayedCommits, next)\
		} else {\
			ready = append(ready, next)\
		}\
	}\
	return ready\
}
