package kv

// MergeHeap merges sorted inputs. It holds those that are not exhausted, and keeps the least one first.
type MergeHeap[T any] struct {
	inputs []T
	isLess func(left, right T) bool
}

// NewMergeHeap takes over inputs, each of which is at its first element.
func NewMergeHeap[T any](inputs []T, isLess func(left, right T) bool) *MergeHeap[T] {
	h := &MergeHeap[T]{inputs, isLess}
	for index := len(inputs)/2 - 1; index >= 0; index-- {
		h.siftDown(index)
	}
	return h
}

// IsEmpty reports whether every input is exhausted.
func (h *MergeHeap[T]) IsEmpty() bool { return len(h.inputs) == 0 }

// GetFirst returns the least input.
func (h *MergeHeap[T]) GetFirst() T { return h.inputs[0] }

// UpdateFirst restores the order after the caller has advanced the first input. Unless isValid is set, it removes that input.
func (h *MergeHeap[T]) UpdateFirst(isValid bool) {
	if last := len(h.inputs) - 1; !isValid {
		h.inputs[0], h.inputs = h.inputs[last], h.inputs[:last]
	}
	if !h.IsEmpty() {
		h.siftDown(0)
	}
}

// siftDown descends to a leaf and then climbs back. An advanced input usually belongs near the leaves, so that takes
// one comparison a level instead of the two of container/heap.
func (h *MergeHeap[T]) siftDown(root int) {
	inputs, moved, index := h.inputs, h.inputs[root], root
	for child := 2*index + 1; child < len(inputs); child = 2*index + 1 {
		if child+1 < len(inputs) && h.isLess(inputs[child+1], inputs[child]) {
			child++
		}
		inputs[index], index = inputs[child], child
	}
	for ; index > root && h.isLess(moved, inputs[(index-1)/2]); index = (index - 1) / 2 {
		inputs[index] = inputs[(index-1)/2]
	}
	inputs[index] = moved
}
