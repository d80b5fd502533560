package commit

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/value"
)

// generator makes seeded, sealed commits: either clinic traffic, or edge cases of every field.
type generator struct {
	*rand.Rand
	tips         []causal.Dot
	hashes       []causal.Hash
	previous     Header
	words        []string
	wordRanks    *rand.Zipf
	patients     []value.Value
	patientRanks *rand.Zipf
}

func newGenerator(seed uint64, epochCount int) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0)), hashes: make([]causal.Hash, epochCount)}
	g.previous.UnixMillis = 1_800_000_000_000
	for index := range epochCount {
		g.tips = append(g.tips, causal.Dot{Epoch: causal.Epoch(g.Uint64() | 1)})
		if g.IntN(2) == 0 { // the epoch began before the first generated commit
			g.tips[index].Sequence, g.hashes[index] = 1+g.Uint64N(100_000), causal.Hash(g.generateBytes(16))
		}
	}
	for range 3000 {
		word := make([]byte, 2+g.IntN(8))
		for index := range word {
			word[index] = "aeioubdklmnrst"[g.IntN(14)]
		}
		g.words, g.patients = append(g.words, string(word)), append(g.patients, g.generateUUID())
	}
	g.wordRanks, g.patientRanks = rand.NewZipf(g.Rand, 1.05, 1, 2999), rand.NewZipf(g.Rand, 1.01, 20, 2999)
	return g
}

func pickOne[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) generateBytes(length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(g.Uint32())
	}
	return data
}

func (g *generator) generateUUID() value.Value {
	uuid := g.generateBytes(16)
	uuid[6], uuid[8] = uuid[6]&0x0f|0x40, uuid[8]&0x3f|0x80
	return append(value.Value{value.TagUUID}, uuid...)
}

func (g *generator) generateProse(wordCount int) string {
	words := make([]string, wordCount)
	for index := range words {
		words[index] = g.words[g.wordRanks.Uint64()]
	}
	return strings.ToUpper(words[0][:1]) + strings.Join(words, " ")[1:]
}

func encodeFloat(number float64) value.Value {
	return binary.BigEndian.AppendUint64(value.Value{value.TagFloat}, math.Float64bits(number))
}

// generateCommit returns the next commit of a random epoch. adjust, if not nil, changes it before it is sealed.
func (g *generator) generateCommit(operationCount int, generateOperation func() *Operation, adjust func(*Header)) Commit {
	epochIndex := g.IntN(len(g.tips))
	g.tips[epochIndex].Sequence++
	c := Commit{Header: Header{Dot: g.tips[epochIndex], OperationCount: operationCount}}
	c.Author, c.UnixMillis = fmt.Sprint("clinician-", g.IntN(40)), g.previous.UnixMillis+g.Int64N(3)
	c.Clock = g.previous.Clock.Advance(time.UnixMilli(c.UnixMillis))
	if c.Dot.Sequence == 1 {
		c.Node = fmt.Sprint("node-", epochIndex)
	}
	if !g.previous.Dot.IsZero() {
		c.Parents = []causal.Dot{g.previous.Dot}
	}
	g.previous = c.Header
	if adjust != nil {
		adjust(&c.Header)
	}
	for range operationCount {
		c.Body = AppendOperation(c.Body, generateOperation())
	}
	c.Seal(g.hashes[epochIndex], HashBody(c.Body))
	g.hashes[epochIndex] = c.Hash
	return c
}

// generateClinicCommits returns transactions of 1 to 7 rows that total at least operationCount.
func (g *generator) generateClinicCommits(operationCount int) (commits []Commit) {
	for operationCount > 0 {
		commits = append(commits, g.generateCommit(1+g.IntN(7), g.generateClinicOperation, nil))
		operationCount -= commits[len(commits)-1].OperationCount
	}
	return commits
}

// generateClinicOperation inserts, updates or deletes a row in one of 40 tables, whose keys are UUIDs,
// generated integers or composite.
func (g *generator) generateClinicOperation() *Operation {
	const columnCount = 6
	table := g.IntN(1 + g.IntN(40))
	operation := &Operation{Table: TableID(uint64(table+1) * 0x9e3779b97f4a7c15)}
	generatedID := value.FromInteger(int64(uint64(g.previous.Dot.Epoch)>>35<<24 + g.previous.Dot.Sequence))
	for _, component := range [][]value.Value{{g.generateUUID()}, {generatedID}, {generatedID, value.FromInteger(g.Int64N(9))}}[table%3] {
		operation.Key = value.AppendReversibleKey(operation.Key, component)
	}
	version := VersionID{Dot: causal.Dot{Epoch: causal.Epoch(operation.Table), Sequence: 1}}
	if tip := pickOne(g, g.tips...); g.IntN(3) == 0 {
		version.Dot = causal.Dot{Epoch: tip.Epoch, Sequence: 1 + g.Uint64N(tip.Sequence+1)}
	}
	addWrite := func(column int) {
		operation.Writes = append(operation.Writes, Write{Column: ColumnID(2 + column), Priority: Direct, Value: g.generateClinicValue(table + column)})
	}
	switch sample := g.IntN(20); {
	case sample < 9:
		operation.Writes = []Write{{Column: PresenceColumn, Priority: Direct, Value: value.FromInteger(0)}}
		for column := range columnCount {
			addWrite(column)
		}
	case sample < 18:
		column := g.IntN(columnCount)
		operation.Supersedes = []Reference{{ColumnID(2 + column), version}}
		addWrite(column)
	default:
		operation.Writes = []Write{{Column: PresenceColumn, Priority: Direct, Value: value.Null}}
		operation.Supersedes = []Reference{{PresenceColumn, version}}
		for column := range columnCount {
			operation.Supersedes = append(operation.Supersedes, Reference{ColumnID(2 + column), version})
		}
	}
	return operation
}

func (g *generator) generateClinicValue(columnKind int) value.Value {
	switch columnKind % 8 {
	case 0:
		return g.patients[g.patientRanks.Uint64()]
	case 1:
		return value.FromText(g.generateProse(3 + g.IntN(20)))
	case 2:
		return value.FromText(pickOne(g, "active", "active", "completed", "pending"))
	case 3:
		return binary.AppendVarint(value.Value{value.TagSeconds}, 1_800_000_000+900*g.Int64N(10_000))
	case 4:
		return encodeFloat(float64(g.IntN(5000)) / 10)
	case 5:
		return wire.AppendBytes(value.Value{value.TagDecimal}, fmt.Sprintf("%d.%02d", g.IntN(500), g.IntN(100)))
	case 6:
		return pickOne(g, value.Null, value.FromText(fmt.Sprintf("+47 %08d", g.IntN(1e8))))
	default:
		return value.FromInteger(g.Int64N(180))
	}
}

// generateEdgeCaseCommits returns commits whose fields take extreme and rare values.
func (g *generator) generateEdgeCaseCommits(commitCount int) (commits []Commit) {
	for range commitCount {
		commits = append(commits, g.generateCommit(pickOne(g, 0, 1, 1, 2, 9), g.generateEdgeCaseOperation, g.adjustHeader))
	}
	return commits
}

func (g *generator) generateEdgeCaseInteger() int64 {
	return pickOne(g, 0, 1, -1, math.MaxInt64, math.MinInt64, minLargeInteger, minLargeInteger-1, int64(g.Uint64())>>g.IntN(64))
}

func (g *generator) generateEdgeCaseText() string {
	return pickOne(g, "", " ", "A", "a", "  Two  spaces ", "0", "007", "-12.50", "2027-01-06T09:30:00Z", "Æøå 患者", "\x00\xff",
		"1.2.3.4.5.6.7.8", "1.2.3.4.5.6.7.8.9", strings.Repeat("9", g.IntN(60)), fmt.Sprint(g.Uint64()), g.generateProse(1+g.IntN(5)))
}

func (g *generator) generateForeignDot() causal.Dot {
	// Generated epochs are odd.
	return causal.Dot{Epoch: pickOne[causal.Epoch](g, 2, 4, math.MaxUint64-1), Sequence: pickOne(g, 1, causal.MaxSequence, 1+g.Uint64N(999))}
}

func (g *generator) adjustHeader(header *Header) {
	header.Kind, header.Author, header.Message = Kind(g.IntN(int(KindCount))), g.generateEdgeCaseText(), g.generateEdgeCaseText()
	header.Clock = pickOne(g, header.Clock, 0, causal.MaxClock, causal.Clock(g.Uint64N(uint64(causal.MaxClock))))
	header.UnixMillis = pickOne(g, header.UnixMillis, g.generateEdgeCaseInteger())
	if header.Dot.Sequence == 1 {
		header.Continues = pickOne(g, causal.Dot{}, g.generateForeignDot())
	}
	for range g.IntN(3) {
		if parent := pickOne(g, g.generateForeignDot(), header.GetPredecessor()); !parent.IsZero() {
			header.Parents = append(header.Parents, parent)
		}
	}
	slices.SortFunc(header.Parents, causal.Dot.Compare)
	header.Parents = slices.Compact(header.Parents)
	header.Schema = pickOne(g, nil, g.generateBytes(1+g.IntN(9)))
	for range g.IntN(3) {
		header.Settings = append(header.Settings, Setting{g.generateEdgeCaseText(), pickOne(g, nil, g.generateBytes(3))})
	}
}

func (g *generator) generateEdgeCaseValue() value.Value {
	switch tag := value.Tag(g.IntN(int(value.TagReference) + 1)); {
	case tag == value.TagReference:
		return value.Reference{Hash: [32]byte{byte(g.IntN(256)), '1'}, Length: int64(g.IntN(1 << 30))}.Encode()
	case tag == value.TagNull:
		return value.Null
	case tag == value.TagFloat:
		return encodeFloat(pickOne(g, 0, math.Copysign(0, -1), 0.1, -36.6, 1e-7, 1<<53, 1e300, math.Inf(1), math.Float64frombits(g.Uint64())))
	case tag == value.TagUUID:
		return pickOne(g, g.patients[g.IntN(3)], append(value.Value{tag}, g.generateBytes(16)...))
	case tag == value.TagBytes && g.IntN(2) == 0:
		return value.FromBytes(append([]byte(g.generateEdgeCaseText()), g.patients[g.IntN(3)]...))
	case tag >= value.TagText:
		return wire.AppendBytes(value.Value{tag}, g.generateEdgeCaseText())
	default:
		return binary.AppendVarint(value.Value{tag}, g.generateEdgeCaseInteger())
	}
}

func (g *generator) generateEdgeCaseOperation() *Operation {
	operation := &Operation{Table: pickOne[TableID](g, 0, 1, math.MaxUint64), Key: pickOne(g, nil, nil, nil, g.generateBytes(3))}
	for range pickOne(g, 0, 1, 1, 2, maxKeyComponentCount+1) {
		operation.Key = value.AppendReversibleKey(operation.Key, g.generateEdgeCaseValue())
	}
	generateColumn := func() ColumnID { return pickOne[ColumnID](g, 0, 1, 2, 3, math.MaxUint32) }
	var id VersionID
	for range g.IntN(4) {
		id = pickOne(g, id, VersionID{g.generateForeignDot(), pickOne[uint32](g, 0, 0, 1, math.MaxUint32)})
		operation.Supersedes = append(operation.Supersedes, Reference{generateColumn(), id})
	}
	for range 1 + g.IntN(4) {
		annotation := pickOne(g, Annotation{}, Annotation{
			Origin:     pickOne(g, causal.Dot{}, causal.Dot{Epoch: 7, Sequence: 1}, causal.Dot{Epoch: math.MaxUint64, Sequence: causal.MaxSequence}),
			Generation: pickOne[uint32](g, 0, 1, math.MaxUint32), IsComputed: g.IntN(2) == 0, IsPriorValue: g.IntN(2) == 0, ReplacesDeleted: g.IntN(2) == 0,
			Marks: NewMarks(pickOne(g, nil, nil, []Mark{{0, 1}}, []Mark{{math.MaxUint32, math.MaxUint32}, {1, 0}})),
		})
		operation.Writes = append(operation.Writes, Write{generateColumn(), Priority(g.IntN(3)), g.generateEdgeCaseValue(), annotation})
	}
	slices.SortFunc(operation.Writes, func(a, b Write) int { return int(a.Column) - int(b.Column) })
	return operation
}
