package netdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// TokenVariable is the environment variable that overrides TokenFile.
const TokenVariable = "CAIRN_TOKEN"

var tokenPattern = regexp.MustCompile(`^[[:graph:]]*$`)

// FindToken returns the token in TokenVariable or else in the network directory at path,
// which may be empty. It returns "" if there is none.
func FindToken(path string) (string, error) {
	source, token := TokenVariable, os.Getenv(TokenVariable)
	if token == "" && path != "" {
		source = filepath.Join(path, TokenFile)
		text, err := readPrivateText(source)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		token = string(text)
	}
	token = strings.TrimSpace(token)
	if !tokenPattern.MatchString(token) {
		return "", fmt.Errorf("%s has spaces or non-ASCII characters, expected one token from \"cairn credential issue\"", source)
	}
	return token, nil
}

// WriteTokenFile durably creates a token file with mode 0600. It never replaces an existing file.
func WriteTokenFile(path, token string) error {
	return writePrivateFile(path, []byte(token+"\n"))
}
