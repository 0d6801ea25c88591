// Package config defines a node's configuration file, and reads and writes the
// text files that operators edit. It may import apitls, protocol and the packages below them.
package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// The modes of the files and directories that Cairn creates.
const (
	PublicFileMode  fs.FileMode = 0o644
	PrivateFileMode fs.FileMode = 0o600
	DirectoryMode   fs.FileMode = 0o755
)

// NewTextReader returns the text of source as UTF-8. A byte order mark selects
// UTF-8 or UTF-16 and is removed.
func NewTextReader(source io.Reader) io.Reader {
	return transform.NewReader(source, unicode.BOMOverride(transform.Nop))
}

// ReadText returns the contents of the text file at path as UTF-8.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(NewTextReader(bytes.NewReader(data)))
}

// ReadTOML decodes the TOML file at path into target and rejects unknown keys.
func ReadTOML(path string, target any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	if err := decodeTOML(text, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decodeTOML(text []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := unknown.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(first.Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := invalid.Position()
		return fmt.Errorf("line %d, column %d: %w", line, column, err)
	}
	return err
}

// WriteTOML atomically replaces the file at path with value as TOML.
func WriteTOML(path string, value any, mode fs.FileMode) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFile(path, text, mode)
}

// ReadJSON decodes the JSON file at path into target and rejects unknown keys.
func ReadJSON(path string, target any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteJSON atomically replaces the file at path with value as indented JSON.
func WriteJSON(path string, value any, mode fs.FileMode) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return WriteFile(path, append(text, '\n'), mode)
}

// WriteFile atomically replaces the file at path with data, and creates its
// directory if necessary.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, DirectoryMode); err != nil {
		return err
	}
	return renameio.WriteFile(path, data, mode, renameio.WithTempDir(directory))
}
