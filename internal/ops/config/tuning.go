package config

import (
	"cmp"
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

// Tuning is a section of nested tables that overrides options. The node supplies
// the fields, so this package need not import the packages that it configures.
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

// SetDefault is Set, unless key has a value.
func (t Tuning) SetDefault(key, value string) {
	isSet := false
	t.visitValues("", func(name string, _ any) { isSet = isSet || name == key })
	if !isSet {
		t.Set(key, value)
	}
}

// TuningKey binds a dotted key of the [tuning] section to an option.
type TuningKey struct {
	Name string
	// Field points to an integer or a time.Duration.
	Field any
	// AllowsZero removes the minimum of 1 or, for a duration, 1 ms. Elsewhere
	// a zero would make a loop spin or a queue admit nothing.
	AllowsZero bool
}

// String returns the TOML assignment of the key's current value.
func (k TuningKey) String() string {
	if duration, isDuration := k.Field.(*time.Duration); isDuration {
		return fmt.Sprintf("%s = %q", k.Name, *duration)
	}
	return fmt.Sprintf("%s = %v", k.Name, reflect.ValueOf(k.Field).Elem())
}

func (k TuningKey) setValue(value any) error {
	if err := decodeOption(value, k.Field); err != nil {
		return fmt.Errorf("%s: %w", k.Name, cmp.Or(errors.Unwrap(err), err))
	}
	switch duration, isDuration := k.Field.(*time.Duration); {
	case k.AllowsZero:
	case isDuration && *duration < time.Millisecond:
		return fmt.Errorf("%s is %s, expected at least 1ms", k.Name, *duration)
	case reflect.ValueOf(k.Field).Elem().IsZero():
		return fmt.Errorf("%s is 0, expected at least 1", k.Name)
	}
	return nil
}

// RemovedKeys names keys of an earlier release, and says what to do instead.
type RemovedKeys struct {
	Names       []string
	Replacement string
}

// ApplyToKeys sets the fields of the keys that t names. It reports every removed or
// unknown key, value below its minimum and duration without a unit.
func (t Tuning) ApplyToKeys(keys []TuningKey, removed []RemovedKeys) (err error) {
	t.visitValues("", func(name string, value any) {
		if index := slices.IndexFunc(keys, func(key TuningKey) bool { return key.Name == name }); index >= 0 {
			err = errors.Join(err, keys[index].setValue(value))
		} else if index := slices.IndexFunc(removed, func(group RemovedKeys) bool { return slices.Contains(group.Names, name) }); index >= 0 {
			err = errors.Join(err, fmt.Errorf("%s was removed: %s", name, removed[index].Replacement))
		} else {
			err = errors.Join(err, fmt.Errorf("unknown key %s, expected one that `cairn node tuning` lists", name))
		}
	})
	return err
}

// visitValues calls visit with the dotted key of each value that is not a table, in order.
func (t Tuning) visitValues(prefix string, visit func(name string, value any)) {
	for _, name := range slices.Sorted(maps.Keys(t)) {
		if table, isTable := t[name].(map[string]any); isTable {
			Tuning(table).visitValues(prefix+name+".", visit)
		} else {
			visit(prefix+name, t[name])
		}
	}
}

// ApplyToFields overwrites the fields that t names, in snake_case, in the struct that
// options points to. It rejects unknown keys, negative values and durations without a unit.
func (t Tuning) ApplyToFields(options any) error { return decodeOption(map[string]any(t), options) }

func decodeOption(value, result any) error {
	decoder, err := mapstructure.NewDecoder(&mapstructure.DecoderConfig{
		Result:      result,
		ErrorUnused: true,
		MatchName:   func(key, field string) bool { return key == strcase.ToSnake(field) },
		DecodeHook: mapstructure.ComposeDecodeHookFunc(
			formatScalar,
			mapstructure.StringToTimeDurationHookFunc(),
			mapstructure.StringToBasicTypeHookFunc(),
		),
	})
	if err != nil {
		return err
	}
	return decoder.Decode(value)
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
