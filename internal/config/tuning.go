package config

import (
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/go-viper/mapstructure/v2"
	"github.com/iancoleman/strcase"
)

// Tuning is the [tuning] section: nested tables whose keys are the snake_case
// names of the fields of an options struct. The node supplies that struct, so
// this package need not import the packages that it configures.
type Tuning map[string]any

// ParseTuning builds a Tuning from assignments such as "replica.idle_interval=2s".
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
func FormatTuning(options any) []string {
	return appendAssignments(nil, "", reflect.ValueOf(options))
}

func appendAssignments(lines []string, prefix string, options reflect.Value) []string {
	for field, value := range options.Fields() {
		key := prefix + strcase.ToSnake(field.Name)
		switch {
		case !field.IsExported():
		case value.Kind() == reflect.Struct:
			lines = appendAssignments(lines, key+".", value)
		case field.Type == reflect.TypeFor[time.Duration](), value.Kind() == reflect.String:
			lines = append(lines, fmt.Sprintf("%s = %q", key, value.Interface()))
		case value.CanInt(), value.CanUint(), value.CanFloat(), value.Kind() == reflect.Bool:
			lines = append(lines, fmt.Sprintf("%s = %v", key, value.Interface()))
		}
	}
	return lines
}
