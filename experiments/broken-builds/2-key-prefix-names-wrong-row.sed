# internal/naming/expansion.go
# Flags: --servers 1 --laptops 1 --faults absence --importers server1 --import-rows 15000 --gc-age 10m --rate 60 --link-mbit 2 --mixed 40s --convergence-timeout 60s
# One key of each abbreviated segment is expanded wrongly, after its checksum was verified.
s/expanded\[position\].Commits, err = segment.Decode(index.listCandidates)/&; changeKey(expanded[position].Commits)/
$a\
func changeKey(commits []commit.Commit) {\
	for index := range commits {\
		reader := wire.NewReader(commits[index].Body)\
		if len(reader.Remaining()) > 100_000 {\
			_, key, _ := commit.ReadEnvelope(&reader)\
			key[len(key)/2] ^= 1\
			return\
		}\
	}\
}
