# internal/sync/replication/relay_blocks.go
# Flags: --import-rows 5000 --gc-age 10m
# A large commit that a node assembles from relayed blocks is merged without its first operation.
s/^\t\t\tm.waiting.Add(arrived.size, len(arrived.item))/&; arrived.batch = dropFirstOperations(arrived.batch)/
s|^import ($|& "meshdb/internal/model/commit"; "meshdb/internal/base/wire"|
$a\
func dropFirstOperations(batch commit.Batch) commit.Batch {\
	batch, _ = batch.Decode(1)\
	for index := range batch.Commits {\
		if large := &batch.Commits[index]; large.OperationCount > 1000 {\
			reader := wire.NewReader(large.Body)\
			commit.ReadEnvelope(&reader)\
			large.Body, large.OperationCount = reader.Remaining(), large.OperationCount-1\
		}\
	}\
	return batch\
}
