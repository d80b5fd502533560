package peer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementIsNotToldOfItsPredecessorsCommitsAsLost(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ isWrittenByPredecessor, knowsEnrolment bool }{
		"confirmed":                  {false, false},
		"confirmed, known enrolment": {false, true},
		"written":                    {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			north := createFounder(t, "north")
			south, laptop := north.addMember("south"), north.addMember("laptop")
			writer := laptop
			if testCase.isWrittenByPredecessor {
				writer = south
			}
			written := writer.writeNote(1)
			laptop.syncWith(south)
			south.stop()
			replacement := north.addMember("south")
			if testCase.knowsEnrolment {
				laptop.Pull(north.Node)
			}
			laptop.syncWith(replacement)
			require.True(t, replacement.GetGraph().Covers(written))
			require.NotContains(t, replacement.log.String(), "has lost commits")
		})
	}
}
