package terminal

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

// IsInteractive reports whether a stream is a terminal.
func IsInteractive(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// ShowProgress keeps describe's text and the elapsed time on one line of standard error, if that is a terminal,
// until the returned function erases it. Work that ends quickly shows nothing.
func ShowProgress(describe func() string) (stop func()) {
	const interval, eraseLine = 250 * time.Millisecond, "\r\x1b[K"
	if !IsInteractive(os.Stderr) {
		return func() {}
	}
	stopped := make(chan struct{})
	var printer sync.WaitGroup
	printer.Go(func() {
		for start := time.Now(); ; {
			select {
			case <-stopped:
				fmt.Fprint(os.Stderr, eraseLine)
				return
			case <-time.After(interval):
				fmt.Fprintf(os.Stderr, "%s%s (%s)", eraseLine, Escape(describe()), time.Since(start).Round(time.Second))
			}
		}
	})
	return func() {
		close(stopped)
		printer.Wait()
	}
}

// FormatBytes returns a size such as "12.3 MB".
func FormatBytes(byteCount int64) string {
	size, units := float64(byteCount), []string{"kB", "MB", "GB", "TB"}
	if size < 1000 {
		return fmt.Sprintf("%d B", byteCount)
	}
	for size /= 1000; size >= 1000 && len(units) > 1; size /= 1000 {
		units = units[1:]
	}
	return fmt.Sprintf("%.1f %s", size, units[0])
}

// FormatCount returns a count with a regular noun, such as "1 row" or "2 rows".
func FormatCount[Count int | int64 | uint64](count Count, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}

// HostZone is the time zone of the user's machine. The program sets time.Local to UTC.
var HostZone = time.Local

// FormatTime returns a local time to the second, with its offset, or "-" for the zero time.
func FormatTime(instant time.Time) string {
	return formatLocalTime(instant, "2006-01-02 15:04:05-07:00")
}

// FormatExactTime is FormatTime to the microsecond.
func FormatExactTime(instant time.Time) string {
	return formatLocalTime(instant, "2006-01-02 15:04:05.000000-07:00")
}

func formatLocalTime(instant time.Time, layout string) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.In(HostZone).Format(layout)
}
