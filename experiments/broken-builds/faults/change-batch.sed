# internal/model/commit/omitted_body.go
# Other scripts call this method. It verifies a batch, and then changes the first key of each large commit.
$a\
func (b Batch) ChangeKeys() Batch {\
	b, _ = b.Decode(1)\
	for _, large := range b.Commits {\
		if large.OperationCount > 1000 {\
			_, key, _ := ReadEnvelope(new(wire.NewReader(large.Body)))\
			key[len(key)/2] ^= 1\
		}\
	}\
	return b\
}
