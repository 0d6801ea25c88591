package protocol

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
)

// Chain IDs and amounts are decimal strings in JSON, because many parsers round a
// number above 2^53. Decoding also accepts a number.

// MarshalJSON encodes id as a decimal string.
func (id ChainID) MarshalJSON() ([]byte, error) { return encodeJSONInteger(id), nil }

// UnmarshalJSON decodes a decimal string or a number.
func (id *ChainID) UnmarshalJSON(text []byte) error { return decodeJSONInteger("chain ID", id, text) }

// MarshalJSON encodes a as a decimal string.
func (a Amount) MarshalJSON() ([]byte, error) { return encodeJSONInteger(a), nil }

// UnmarshalJSON decodes a decimal string or a number.
func (a *Amount) UnmarshalJSON(text []byte) error { return decodeJSONInteger("amount", a, text) }

func encodeJSONInteger[T ~uint64](value T) []byte { return fmt.Appendf(nil, `"%d"`, uint64(value)) }

func decodeJSONInteger[T ~uint64](name string, destination *T, text []byte) error {
	var number json.Number
	err := json.Unmarshal(text, &number)
	if err == nil && number == "" {
		return nil // By the convention of encoding/json, null leaves the destination unchanged.
	}
	value, err := strconv.ParseUint(number.String(), 10, 64)
	if err != nil {
		return fmt.Errorf("%s %.40s is not a whole number from 0 to %d", name, text, uint64(math.MaxUint64))
	}
	*destination = T(value)
	return nil
}
