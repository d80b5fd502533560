package sim

import (
	"fmt"
	"testing"
)

// TestSurveyRegressions replays one history of TestIntentSurvey for each rule that it has corrected. A change of the workload gives the seeds
// other histories, so the main cases are scenarios too.
func TestSurveyRegressions(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{
		1001489, 1001925, 1002763, 1006249, 1006687, 1007170, 1007882, 7000506, 7000712, 7001508, 7003117, 7003575, 7007624, 7007718, 7009609,
		41002922, 41005440, 41006265, 41010145, 41014196, 41016140, 41017786, 41018119, 41021308, 41023190, 41024881, 41028505, 54001181,
		55000237, 83006101, 83047173, 83048397, 83049891, 1007956, 41047858, 53001747, 83016152, 83023421, 83030480, 83035116, 83040818,
		83041372, 83041644, 41039572, 120006773, 150000966, 170001250, 12025769, 12053613, 12053876, 31401541,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			requireNoFailure(t, surveyHistory(t, "mixed", seed, nil))
		})
	}
}
