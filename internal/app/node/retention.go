package node

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"time"
)

const (
	day = 24 * time.Hour
	// DefaultRetention is how long a node keeps history and tombstones unless it is told otherwise.
	DefaultRetention = Duration(90 * day)
	// retentionKey records the period of the last run, so that a collection on the stopped node honours it.
	retentionKey = "node/retention"
)

// StartCollector collects history older than retention in the background until the node closes.
func (n *Node) StartCollector(retention Duration) error {
	if err := n.Store.SetLocal(retentionKey, []byte(retention.String()), false); err != nil {
		return err
	}
	n.runUntilClose(func(ctx context.Context) { n.Store.RunCollector(ctx, time.Duration(retention)) })
	return nil
}

// runUntilClose calls run in the background. Closing the node cancels it and waits for it.
func (n *Node) runUntilClose(run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		run(ctx)
	}()
	n.closers = append(n.closers, func() error {
		cancel()
		<-finished
		return nil
	})
}

// GetRetention returns the period of the last StartCollector on this disk, or else the default.
func (n *Node) GetRetention() (Duration, error) {
	retention := DefaultRetention
	text, err := n.Store.GetLocal(retentionKey)
	if err == nil && text != nil {
		err = retention.UnmarshalText(text)
	}
	return retention, err
}

// Duration is a time.Duration whose text also has the unit d, of 24 hours.
type Duration time.Duration

var daysPattern = regexp.MustCompile(`[0-9.]+d`)

// UnmarshalText parses text such as "90d", "1d12h" or "-720h".
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(daysPattern.ReplaceAllStringFunc(string(text), func(days string) string {
		count, err := strconv.ParseFloat(days[:len(days)-1], 64)
		if err != nil {
			return days
		}
		return strconv.FormatFloat(count*day.Hours(), 'f', -1, 64) + "h"
	}))
	if err != nil {
		return fmt.Errorf("%.40q is not a duration of at most 290 years, such as 30d, 12h or 0s", text)
	}
	*d = Duration(parsed)
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

func (d Duration) String() string {
	if duration := time.Duration(d); duration == 0 || duration%day != 0 {
		return duration.String()
	}
	return fmt.Sprintf("%dd", time.Duration(d)/day)
}
