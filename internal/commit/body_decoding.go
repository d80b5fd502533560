package commit

// DecodeBodies is the inverse of EncodeBodies without the headers: it returns the concatenated operations,
// each of which is well formed. It fails unless they number operationCount and have byteCount bytes, which
// the caller has bounded.
func DecodeBodies(bodies []byte, operationCount, byteCount int) ([]byte, error) {
	chunks, err := readChunks(bodies, Size{OperationCount: operationCount, BodyBytes: byteCount})
	if err != nil {
		return nil, err
	}
	return decodeChunks(chunks, byteCount)
}
