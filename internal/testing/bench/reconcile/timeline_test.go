package reconcile

import (
	"strings"
	"testing"
)

func TestTimelineCountsEachLaptopUntilItsOwnEnd(t *testing.T) {
	timeline := Timeline{
		Laptops: []NodeTimeline{
			{Name: "first", PhaseSeconds: [phaseCount]float64{0.11, 0.11, 0.21, 0.31}, Activities: "c.n.dddddd"},
			{Name: "second", PhaseSeconds: [phaseCount]float64{0.06, 0.31, 0.16, 0.51}, Activities: "c....d..cc"},
		},
		Servers: []NodeTimeline{{Name: "server", Activities: "cccddd....", CPUSeconds: []float64{1, 2, 3, 3, 3, 3, 3, 3, 3, 4}}},
	}
	text := timeline.String()
	for _, expected := range []string{
		"wait             p50 0.21 s, p90 0.31 s, last 0.31 s (second)",
		`compute 20%, disk 10%, network 10%, wait 60%; 10% before "upload confirmed"; 40% before "first download"; 10% before "server shows it"; 0% before "sync returned"`,
		"compute 50%, disk 50%, network 0%, wait 0%; 3.0 CPU s",
		"compute 30%, disk 30%, network 0%, wait 40%; 4.0 CPU s",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("expected %q in\n%s", expected, text)
		}
	}
}
