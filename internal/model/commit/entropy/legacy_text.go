package entropy

import "cmp"

// This file reads textsAsFirstUses, in which a word is either its 1-based index in order of first use, or 0 and
// its bytes. Only segments of version 1 have that form.

// firstUse is the first occurrence of a word in the arena, with its space.
type firstUse struct {
	start, length uint32
	firstByte     byte // as it is before its text gets a capital
}

func (r *TextReader) readFirstUseText() []byte {
	arena, start, end := r.arena, r.length, r.length
	isCapital := r.ReadCount(&r.model.capitals, 1) == 1
	for range r.ReadCount(&r.model.wordCounts, r.byteLimit-start) {
		code := r.ReadCount(&r.model.wordCodes, len(r.firstUses))
		if code == 0 && !r.readNewWord(end) || code > 0 && end+int(r.firstUses[code-1].length) > r.byteLimit {
			r.Fail()
			return nil
		}
		word := r.firstUses[cmp.Or(code, len(r.firstUses))-1]
		if word.length <= shortWordBytes {
			*(*[shortWordBytes]byte)(arena[end:]) = [shortWordBytes]byte(arena[word.start:])
		} else {
			copy(arena[end:], arena[word.start:][:word.length])
		}
		arena[end] = word.firstByte
		end += int(word.length)
	}
	if end == start {
		r.Fail()
		return nil
	}
	if r.length = end; isCapital {
		arena[start] ^= letterCaseBit
	}
	return arena[start : end-1]
}

// readNewWord adds the next word to the dictionary, at offset in the arena, or returns false if it does not fit.
func (r *TextReader) readNewWord(offset int) bool {
	word := r.ReadBytes(&r.model.lengths)
	if offset+len(word) >= r.byteLimit || len(r.firstUses) == maxWordCount {
		return false
	}
	r.arena[offset+copy(r.arena[offset:], word)] = ' '
	r.firstUses = append(r.firstUses, firstUse{uint32(offset), uint32(len(word) + 1), r.arena[offset]})
	return true
}
