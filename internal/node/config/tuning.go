package config

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/go-viper/mapstructure/v2"
	"github.com/iancoleman/strcase"
)

// Tuning is the [tuning] section: nested tables whose keys are the snake_case
// names of the fields of an options struct. The node supplies that struct, so
// this package need not import the packages that it configures.
type Tuning map[string]any

// ParseTuning builds a Tuning from assignments such as "replica.batch_interval=20ms".
func ParseTuning(assignments []string) (Tuning, error) {
	tuning := Tuning{}
	for _, assignment := range assignments {
		key, value, found := strings.Cut(assignment, "=")
		if !found {
			return nil, fmt.Errorf("invalid tuning override %q, expected KEY=VALUE", assignment)
		}
		tuning.Set(strings.TrimSpace(key), strings.TrimSpace(value))
	}
	return tuning, nil
}

// Set stores value under a dotted key.
func (t Tuning) Set(key, value string) {
	name, remainder, isNested := strings.Cut(key, ".")
	if !isNested {
		t[name] = value
		return
	}
	table, isTable := t[name].(map[string]any)
	if !isTable {
		table = map[string]any{}
		t[name] = table
	}
	Tuning(table).Set(remainder, value)
}

// CheckRemovedKeys reports each dotted key of replacements that t sets, with its replacement.
func (t Tuning) CheckRemovedKeys(replacements map[string]string) (err error) {
	for _, key := range slices.Sorted(maps.Keys(replacements)) {
		if t.hasKey(key) {
			err = errors.Join(err, fmt.Errorf("tuning: %s was removed: %s", key, replacements[key]))
		}
	}
	return err
}

func (t Tuning) hasKey(key string) bool {
	name, remainder, isNested := strings.Cut(key, ".")
	if table, isTable := t[name].(map[string]any); isTable && isNested {
		return Tuning(table).hasKey(remainder)
	}
	return !isNested && t[name] != nil
}

// ApplyTo overwrites the fields that t names in the struct that options points
// to. It rejects unknown keys, negative values and durations without a unit.
func (t Tuning) ApplyTo(options any) error {
	decoder, err := mapstructure.NewDecoder(&mapstructure.DecoderConfig{
		Result:      options,
		ErrorUnused: true,
		MatchName:   func(key, field string) bool { return key == strcase.ToSnake(field) },
		DecodeHook: mapstructure.ComposeDecodeHookFunc(
			formatScalar,
			mapstructure.StringToTimeDurationHookFunc(),
			mapstructure.StringToBasicTypeHookFunc(),
		),
	})
	if err == nil {
		err = decoder.Decode(map[string]any(t))
	}
	if err != nil {
		return fmt.Errorf("tuning: %w", err)
	}
	return nil
}

// formatScalar converts a scalar to text, so that the field's type alone
// decides how it is parsed.
func formatScalar(from, _ reflect.Kind, value any) (any, error) {
	if from == reflect.Map {
		return value, nil
	}
	text := fmt.Sprint(value)
	if strings.HasPrefix(text, "-") {
		return nil, fmt.Errorf("is %s, expected at least 0", text)
	}
	return text, nil
}

// FormatTuning returns one TOML assignment for each scalar field of the struct options.
func FormatTuning(options any) (lines []string) {
	visitFields("", reflect.ValueOf(options), func(key string, value reflect.Value) {
		switch {
		case value.Type() == reflect.TypeFor[time.Duration](), value.Kind() == reflect.String:
			lines = append(lines, fmt.Sprintf("%s = %q", key, value.Interface()))
		case value.CanInt(), value.CanUint(), value.CanFloat(), value.Kind() == reflect.Bool:
			lines = append(lines, fmt.Sprintf("%s = %v", key, value.Interface()))
		}
	})
	return lines
}

// CheckTuningMinimums reports each integer field of the struct options that is below
// its entry in minimums. Without an entry, the minimum is 1 or, for a duration, 1 ms.
func CheckTuningMinimums(options any, minimums map[string]int64) (err error) {
	visitFields("", reflect.ValueOf(options), func(key string, value reflect.Value) {
		minimum, isListed := minimums[key]
		switch {
		case isListed:
		case value.Type() == reflect.TypeFor[time.Duration]():
			minimum = int64(time.Millisecond)
		default:
			minimum = 1
		}
		if value.CanInt() && value.Int() < minimum || value.CanUint() && value.Uint() < uint64(minimum) {
			err = errors.Join(err, fmt.Errorf("%s is %v, expected at least %v", key, value, reflect.ValueOf(minimum).Convert(value.Type())))
		}
	})
	return err
}

// visitFields calls visit with the dotted key of each exported field of options that is not a struct.
func visitFields(prefix string, options reflect.Value, visit func(key string, value reflect.Value)) {
	for field, value := range options.Fields() {
		switch key := prefix + strcase.ToSnake(field.Name); {
		case !field.IsExported():
		case value.Kind() == reflect.Struct:
			visitFields(key+".", value, visit)
		default:
			visit(key, value)
		}
	}
}
