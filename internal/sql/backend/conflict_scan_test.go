package backend

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutputVisitsEachConflictOfAnEqualDetailOnce(t *testing.T) {
	listing := &pendingListing{isShown: map[string]bool{}, idsByDetail: map[uint64][]string{}}
	transaction, detail := Transaction{pendingListings: []*pendingListing{listing}}, lazyJSON(`{"versions": []}`)
	for index := range 3 {
		id := fmt.Sprintf("%024x", index)
		listing.addConflict(id, detail)
		transaction.NoteOutput(detail)
		require.True(t, listing.isShown[id])
		require.Empty(t, listing.idsByDetail)
	}
}
