# internal/model/commit/omitted_body.go
s/^func (s \*Segment) DecodeInParts(.*{$/& println("trace: decoding a commit in parts")/
