package commit

import (
	"cmp"
	"encoding/binary"
	"iter"

	"meshdb/internal/base/wire"
)

// abbreviationMarker precedes the Bodies of an abbreviated segment. It is no format version, so Segment.Decode refuses them.
const abbreviationMarker = 0

// IsAbbreviated reports whether s is the result of Abbreviate, which ParseAbbreviated reads and nothing may store.
func (s *Segment) IsAbbreviated() bool { return len(s.Bodies) > 0 && s.Bodies[0] == abbreviationMarker }

// Abbreviate returns the commits of s with ordinary Headers and shorter Bodies. Decoding those takes dictionary, and the
// keys of the rows that the commits' ancestors have written.
func (s *Segment) Abbreviate(dictionary *Dictionary, namer Namer) (*Segment, error) {
	commits, err := s.decodeOnWorkers(1)
	if err != nil {
		return nil, err
	}
	bodies := []byte{abbreviationMarker, formatVersion}
	newRows := ListNewRows(commits)
	for _, chunk := range splitBodies(commits) {
		names, err := planNames(&chunk, namer, newRows)
		if err != nil {
			return nil, err
		}
		var columns []byte
		fits := chunk.byteCount <= maxChunkBytes
		if fits {
			columns, fits = appendColumns(nil, &chunk, dictionary, names)
		}
		if !fits {
			bodies = append(bodies, encodeChunk(&chunk)...)
			continue
		}
		payload := appendNameLists(nil, names.lists)
		for _, checksum := range computeChecksums(names.lists) {
			payload = binary.BigEndian.AppendUint64(payload, checksum)
		}
		bodies = append(bodies, frameChunk(&chunk, chunkAsNamedColumns, append(payload, columns...))...)
	}
	return &Segment{Headers: EncodeHeaders(commits), Bodies: bodies}, nil
}

// AbbreviatedSegment is an abbreviated segment whose names have been read.
type AbbreviatedSegment struct {
	summary      summary
	headerStream wire.Reader
	chunks       []encodedChunk
	checksums    [][]uint64 // of each chunk
}

// CandidateLister returns the distinct UUIDs that start with name and start the key of a row of table.
type CandidateLister func(table TableID, name Name) []UUID

// ParseAbbreviated reads the names of s, for which IsAbbreviated is true. The result aliases s.
func (s *Segment) ParseAbbreviated(dictionary *Dictionary) (_ *AbbreviatedSegment, err error) {
	c := &AbbreviatedSegment{headerStream: wire.NewReader(s.Headers)}
	if c.summary, err = readSummary(&c.headerStream); err != nil {
		return nil, wrapSegmentError(err)
	}
	if c.chunks, err = readChunks(s.Bodies[1:], c.summary.size, chunkAsNamedColumns); err != nil {
		return nil, wrapSegmentError(err)
	}
	c.checksums = make([][]uint64, len(c.chunks))
	for index := range c.chunks {
		chunk := &c.chunks[index]
		if chunk.form != chunkAsNamedColumns {
			continue
		}
		input := wire.NewReader(chunk.payload)
		// The checksums make the memory of the names proportional to the input.
		chunk.names, err = readNameLists(&input, min(chunk.byteCount/len(UUID{}), len(chunk.payload)/8*namesPerChecksum))
		for range countChecksums(chunk.names) {
			c.checksums[index] = append(c.checksums[index], input.ReadUint64())
		}
		if err = cmp.Or(err, input.Err()); err != nil {
			return nil, wrapSegmentError(err)
		}
		chunk.payload, chunk.dictionary = input.Remaining(), dictionary
	}
	return c, nil
}

// ListNames returns the names that Decode will resolve.
func (c *AbbreviatedSegment) ListNames() (lists []NameList) {
	for index := range c.chunks {
		lists = append(lists, c.chunks[index].names...)
	}
	return lists
}

// Decode is Segment.Decode. The hash chains cover the full keys, so a wrongly resolved name makes it fail.
func (c *AbbreviatedSegment) Decode(listCandidates CandidateLister) ([]Commit, error) {
	for index := range c.chunks {
		if err := resolveNames(c.chunks[index].names, c.checksums[index], listCandidates); err != nil {
			return nil, wrapSegmentError(err)
		}
	}
	commits, err := assembleCommits(c.headerStream, &c.summary, c.chunks, 1)
	return commits, wrapSegmentError(err)
}

func listBodies(commits []Commit) [][]byte {
	bodies := make([][]byte, len(commits))
	for index := range commits {
		bodies[index] = commits[index].Body
	}
	return bodies
}

// iterateOperations iterates over the operations of bodies, which are valid. The yielded Operation is reused.
func iterateOperations(bodies [][]byte) iter.Seq[*Operation] {
	return func(yield func(*Operation) bool) {
		var operation Operation
		for _, body := range bodies {
			for reader := wire.NewReader(body); len(reader.Remaining()) > 0; {
				if operation.Read(&reader) != nil || !yield(&operation) {
					return
				}
			}
		}
	}
}
