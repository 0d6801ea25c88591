package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// timeLayouts are the unambiguous spellings of a time. Those without a zone mean UTC.
var timeLayouts = []string{
	"2006-1-2", "2006/1/2", "2.1.2006", "2 Jan 2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006",
	time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateTime, "2006-01-02 15:04",
}

// parseTime returns the zero time for the empty string, and adds dateOffset to a date without a time.
func parseTime(flagName, text string, dateOffset time.Duration) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if strings.Contains(text, ":") {
		dateOffset = 0
	}
	for _, layout := range timeLayouts {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed.Add(dateOffset), nil
		}
	}
	return time.Time{}, fmt.Errorf("%s %q is not a valid, unambiguous date; write 2027-01-31 or 2027-01-31T17:00:00+01:00", flagName, text)
}

// durationValue is a flag value that also accepts whole days, such as 7d.
type durationValue time.Duration

func addDurationFlag(command *cobra.Command, name string, value time.Duration, usage string) *time.Duration {
	command.Flags().Var((*durationValue)(&value), name, usage)
	return &value
}

func (d *durationValue) String() string {
	if *d == 0 {
		return "0" // pflag then prints no default.
	}
	return time.Duration(*d).String()
}

func (*durationValue) Type() string { return "duration" }

func (d *durationValue) Set(text string) error {
	digits, hasDays := strings.CutSuffix(text, "d")
	value, err := time.ParseDuration(text)
	if dayCount, dayErr := strconv.ParseUint(digits, 10, 16); hasDays && dayErr == nil {
		value, err = time.Duration(dayCount)*24*time.Hour, nil
	}
	if err != nil {
		return errors.New("expected a number and a unit, such as 90s, 15m, 12h or 7d")
	}
	*d = durationValue(value)
	return nil
}

func formatTimestamp(unixMs int64) string {
	return time.UnixMilli(unixMs).UTC().Format("2006-01-02T15:04:05.000Z")
}
