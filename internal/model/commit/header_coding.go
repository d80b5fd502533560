package commit

import (
	"bytes"
	"math"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit/entropy"
)

// headerModel is the state that the encoder and the decoder of a segment's headers evolve identically.
type headerModel struct {
	epochs        []epochModel // parallel to the segment's ranges
	previousDot   causal.Dot
	previousClock causal.Clock
	parentModel
	runMillisDeltas entropy.Series

	epochCodes, parentCounts, parentCodes            entropy.Series
	firstMillis, millisDeltas, counters, wallOffsets entropy.Series
	kinds, operationCounts, settingCounts            entropy.Series
	schemaLengths, settingLengths, nameLengths       entropy.Series
	dots                                             entropy.PairSeries
	authors, messages                                stringModel
}

type epochModel struct {
	next   causal.Dot
	author string // of the epoch's last commit
}

// stringModel is a dictionary of strings. Code 0 repeats a predicted string, and 1 introduces a new one.
type stringModel struct {
	codes, lengths entropy.Series
	indexes        map[string]int // the encoder's dictionary
	entries        []string       // the decoder's
}

const (
	stringIsPredicted = iota
	stringIsNew
	stringFirstIndex
)

// The codes of a parent.
const (
	parentIsPrevious    = iota // the previous commit of the segment
	parentIsPredecessor        // see Header.GetPredecessor
	parentIsExplicit
)

func newHeaderModel(ranges []causal.Range) headerModel {
	model := headerModel{epochs: make([]epochModel, len(ranges))}
	for index, epochRange := range ranges {
		model.epochs[index].next = causal.Dot{Epoch: epochRange.Epoch, Sequence: epochRange.First}
		model.dots.AddPair(entropy.Pair{Prefix: uint64(epochRange.Epoch), Suffix: epochRange.First})
	}
	return model
}

func writeDot(writer *entropy.Writer, series *entropy.PairSeries, dot causal.Dot) {
	writer.WritePair(series, entropy.Pair{Prefix: uint64(dot.Epoch), Suffix: dot.Sequence})
}

// readDot fails reader if the sequence number is above causal.MaxSequence.
func readDot(reader *entropy.Reader, series *entropy.PairSeries) causal.Dot {
	pair := reader.ReadPair(series)
	if pair.Suffix > causal.MaxSequence {
		reader.Fail()
	}
	return causal.Dot{Epoch: causal.Epoch(pair.Prefix), Sequence: pair.Suffix}
}

func getMillis(clock causal.Clock) int64 { return int64(clock >> causal.ClockCounterBits) }

const counterMask = 1<<causal.ClockCounterBits - 1

type headerEncoder struct {
	headerModel
	writer *entropy.Writer
}

// writeHeader writes header, whose epoch is that of the range at epochIndex.
func (e *headerEncoder) writeHeader(header *Header, epochIndex int) {
	w, epoch := e.writer, &e.epochs[epochIndex]
	w.WriteCount(&e.epochCodes, (epochIndex+1)*countIf(header.Dot.Epoch != e.previousDot.Epoch))
	if header.Dot.Sequence == 1 {
		w.WriteString(&e.nameLengths, header.Node)
		writeDot(w, &e.dots, header.Continues)
	}
	if epoch.next.Sequence++; e.ranked != nil {
		e.writeRankedParents(header)
	} else {
		e.writeParents(header)
	}
	e.writeTime(header)
	w.WriteCount(&e.kinds, int(header.Kind))
	e.authors.writeString(w, header.Author, epoch.author)
	e.messages.writeString(w, header.Message, "")
	w.WriteBytes(&e.schemaLengths, header.Schema)
	w.WriteCount(&e.settingCounts, len(header.Settings))
	for _, setting := range header.Settings {
		w.WriteString(&e.nameLengths, setting.Key)
		w.WriteBytes(&e.settingLengths, setting.Value)
	}
	w.WriteCount(&e.operationCounts, header.OperationCount)
	e.previousDot, e.previousClock, epoch.author = header.Dot, header.Clock, header.Author
}

func (e *headerEncoder) writeParents(header *Header) {
	e.writer.WriteCount(&e.parentCounts, len(header.Parents))
	for _, parent := range header.Parents {
		switch parent {
		case e.previousDot:
			e.writer.WriteCount(&e.parentCodes, parentIsPrevious)
		case header.GetPredecessor():
			e.writer.WriteCount(&e.parentCodes, parentIsPredecessor)
		default:
			e.writer.WriteCount(&e.parentCodes, parentIsExplicit)
			writeDot(e.writer, &e.dots, parent)
		}
	}
}

func (e *headerEncoder) writeTime(header *Header) {
	millis := getMillis(header.Clock)
	e.writer.WriteSigned(e.getMillisSeries(header), millis-getMillis(e.previousClock))
	e.writer.WriteInteger(&e.counters, int64((header.Clock-e.predictCounter(millis))&counterMask))
	e.writer.WriteSigned(&e.wallOffsets, millis-header.UnixMillis)
}

// getMillisSeries keeps the first commit's time, which is not a small difference, in a series of its own.
func (m *headerModel) getMillisSeries(header *Header) *entropy.Series {
	if m.previousDot.IsZero() {
		return &m.firstMillis
	}
	if m.ranked != nil && header.Dot.Epoch == m.previousDot.Epoch {
		return &m.runMillisDeltas // never negative
	}
	return &m.millisDeltas
}

// predictCounter returns a clock whose counter is the one that Clock.Advance gives at millis.
func (m *headerModel) predictCounter(millis int64) causal.Clock {
	if millis == getMillis(m.previousClock) {
		return m.previousClock + 1
	}
	return 0
}

func (m *stringModel) writeString(writer *entropy.Writer, text, predicted string) {
	if text == predicted {
		writer.WriteCount(&m.codes, stringIsPredicted)
	} else if index, found := m.indexes[text]; found {
		writer.WriteCount(&m.codes, stringFirstIndex+index)
	} else {
		writer.WriteCount(&m.codes, stringIsNew)
		writer.WriteString(&m.lengths, text)
		if m.indexes == nil {
			m.indexes = map[string]int{}
		}
		m.indexes[text] = len(m.indexes)
	}
}

type headerDecoder struct {
	headerModel
	reader     *entropy.Reader
	epochIndex int
	// parents is the unused part of the slice that holds the parents of every header.
	parents []causal.Dot
	// remainingBytes is the part of Size.HeaderBytes that no header has used.
	remainingBytes int
}

// readHeader sets header, which must be zero, and leaves its epoch's index in d.epochIndex.
func (d *headerDecoder) readHeader(header *Header) {
	r := d.reader
	if code := r.ReadCount(&d.epochCodes, len(d.epochs)); code > 0 {
		d.epochIndex = code - 1
	}
	epoch := &d.epochs[d.epochIndex]
	header.Dot = epoch.next
	epoch.next.Sequence++
	if header.Dot.Sequence == 1 {
		header.Node, header.Continues = string(r.ReadBytes(&d.nameLengths)), readDot(r, &d.dots)
	}
	if d.ranked != nil {
		d.readRankedParents(header)
	} else {
		d.readParents(header)
	}
	d.readTime(header)
	header.Kind = Kind(r.ReadCount(&d.kinds, math.MaxUint8))
	header.Author, header.Message = d.authors.readString(r, epoch.author), d.messages.readString(r, "")
	header.Schema = cloneOrNil(r.ReadBytes(&d.schemaLengths))
	for range r.ReadCount(&d.settingCounts, d.remainingBytes/settingBytes) {
		setting := Setting{Key: string(r.ReadBytes(&d.nameLengths)), Value: cloneOrNil(r.ReadBytes(&d.settingLengths))}
		header.Settings = append(header.Settings, setting)
	}
	header.OperationCount = r.ReadCount(&d.operationCounts, MaxBodyBytes/minOperationBytes)
	d.previousDot, d.previousClock, epoch.author = header.Dot, header.Clock, header.Author
	if d.remainingBytes -= header.countVariableBytes(); d.remainingBytes < 0 {
		r.Fail()
	}
}

// hasConsumed reports whether the headers read so far have used exactly ranges and the declared sizes.
func (d *headerDecoder) hasConsumed(ranges []causal.Range) bool {
	for index, epochRange := range ranges {
		if d.epochs[index].next.Sequence != epochRange.Last+1 {
			return false
		}
	}
	return len(d.parents) == 0 && d.remainingBytes == 0
}

// getHeaderIntegerLimit bounds the integers that code headers of this size: under 32 for each header,
// and at most 4 for the dotBytes of a parent or the settingBytes of a setting.
func getHeaderIntegerLimit(size Size) int { return 32*size.CommitCount + size.HeaderBytes/4 }

func cloneOrNil(data []byte) []byte {
	if len(data) == 0 {
		return nil
	}
	return bytes.Clone(data)
}

func (d *headerDecoder) readParents(header *Header) {
	count := d.reader.ReadCount(&d.parentCounts, len(d.parents))
	if count > 0 {
		header.Parents, d.parents = d.parents[:count:count], d.parents[count:]
	}
	for index := range header.Parents {
		switch d.reader.ReadCount(&d.parentCodes, parentIsExplicit) {
		case parentIsPrevious:
			header.Parents[index] = d.previousDot
		case parentIsPredecessor:
			header.Parents[index] = header.GetPredecessor()
		default:
			header.Parents[index] = readDot(d.reader, &d.dots)
		}
	}
}

func (d *headerDecoder) readTime(header *Header) {
	millis := getMillis(d.previousClock) + d.reader.ReadSigned(d.getMillisSeries(header))
	counter := (d.predictCounter(millis) + causal.Clock(d.reader.ReadInteger(&d.counters))) & counterMask
	header.Clock = causal.Clock(millis)<<causal.ClockCounterBits | counter
	header.UnixMillis = millis - d.reader.ReadSigned(&d.wallOffsets)
}

func (m *stringModel) readString(reader *entropy.Reader, predicted string) string {
	switch code := reader.ReadCount(&m.codes, stringFirstIndex+len(m.entries)-1); code {
	case stringIsPredicted:
		return predicted
	case stringIsNew:
		m.entries = append(m.entries, string(reader.ReadBytes(&m.lengths)))
		return m.entries[len(m.entries)-1]
	default:
		return m.entries[code-stringFirstIndex]
	}
}
