package extsort

import (
	"bytes"
	"iter"
)

// Input returns the next write of a sorted sequence, which is valid until the next call.
type Input func() (key, value []byte, isValid bool)

// Merge yields the writes of inputs in key order. Those to one key are in the order of the inputs.
func Merge(inputs []Input) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var heap mergeHeap
		for index, input := range inputs {
			if head := (&inputHead{input: input, index: index}); head.readNext() {
				heap = append(heap, head)
			}
		}
		for index := len(heap)/2 - 1; index >= 0; index-- {
			heap.siftDown(index)
		}
		for len(heap) > 0 && yield(heap[0].key, heap[0].value) {
			if last := len(heap) - 1; !heap[0].readNext() {
				heap[0], heap = heap[last], heap[:last]
			}
			if len(heap) > 1 {
				heap.siftDown(0)
			}
		}
	}
}

// MergeDistinct is Merge with only the first write to each key.
func MergeDistinct(inputs []Input) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		var previousKey []byte
		isFirst := true
		for key, value := range Merge(inputs) {
			if isFirst || !bytes.Equal(key, previousKey) {
				if isFirst, previousKey = false, append(previousKey[:0], key...); !yield(key, value) {
					return
				}
			}
		}
	}
}

// inputHead is the current write of an input.
type inputHead struct {
	key, value []byte
	input      Input
	index      int
}

func (h *inputHead) readNext() (isValid bool) {
	h.key, h.value, isValid = h.input()
	return isValid
}

func (h *inputHead) isBefore(other *inputHead) bool {
	order := bytes.Compare(h.key, other.key)
	return order < 0 || order == 0 && h.index < other.index
}

// mergeHeap holds the inputs that are not exhausted, with the least one first.
type mergeHeap []*inputHead

// siftDown descends to a leaf and then climbs back. An advanced input usually belongs near the leaves, so that takes
// one comparison a level instead of the two of container/heap.
func (h mergeHeap) siftDown(root int) {
	moved, index := h[root], root
	for child := 2*index + 1; child < len(h); child = 2*index + 1 {
		if child+1 < len(h) && h[child+1].isBefore(h[child]) {
			child++
		}
		h[index], index = h[child], child
	}
	for ; index > root && moved.isBefore(h[(index-1)/2]); index = (index - 1) / 2 {
		h[index] = h[(index-1)/2]
	}
	h[index] = moved
}
