package config

import (
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
)

// ByteSize is a number of bytes, written as text such as "512 MiB" or "2GB". It
// is also a command-line flag value.
type ByteSize int64

// String returns the size with a unit if that is exact, and otherwise in bytes.
func (s ByteSize) String() string {
	for _, text := range []string{humanize.IBytes(uint64(s)), humanize.Bytes(uint64(s))} {
		if parsed, err := humanize.ParseBytes(text); err == nil && parsed == uint64(s) {
			return text
		}
	}
	return strconv.FormatInt(int64(s), 10)
}

// Set parses text as a size.
func (s *ByteSize) Set(text string) error {
	size, err := humanize.ParseBytes(text)
	if err != nil || size > math.MaxInt64 {
		return fmt.Errorf("invalid size %q, expected a value such as \"512MiB\" or \"2GB\"", text)
	}
	*s = ByteSize(size)
	return nil
}

// Type names the flag's value in help text.
func (ByteSize) Type() string { return "bytes" }

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *ByteSize) UnmarshalText(text []byte) error { return s.Set(string(text)) }
