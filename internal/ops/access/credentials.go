package access

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// tokenPrefix lets secret scanners recognize a token.
const tokenPrefix = "cairn_"

var (
	namePattern       = regexp.MustCompile(`^[\w.@-]{1,64}$`)
	tableStartPattern = regexp.MustCompile(`(?m)^[ \t]*\[`)
)

var errNoCredential = errors.New("no credential")

// Credential is one entry of a credentials file. It holds no secret.
type Credential struct {
	Name  string `json:"name"  toml:"name"`
	Scope Scope  `json:"scope" toml:"scope"`
	// TokenHash needs no salt, because a token has at least 128 random bits.
	TokenHash protocol.Hash `json:"token_sha256" toml:"token_sha256"`
}

type credentialsDocument struct {
	Credentials []Credential `toml:"credential" comment:"The credentials that a node accepts. Change them with \"cairn credential\"."`
}

// GenerateToken returns a new secret token.
func GenerateToken() string { return tokenPrefix + rand.Text() }

// GenerateScopedToken is GenerateToken, except that it returns a signing token if scope permits more than another validator's key does.
func GenerateScopedToken(scope Scope) string {
	if scope.Operate {
		return apitls.SigningTokenPrefix + rand.Text()
	}
	return GenerateToken()
}

// hashToken gives a signing token the hash of its derived token, so that a client such as curl can present the former.
func hashToken(token string) protocol.Hash {
	return sha256.Sum256([]byte(apitls.DeriveBearerToken(token)))
}

// SelectCredentialsFile returns the file for a credential with scope, given the credentials file at path. The admin scope has its
// own file, because release f5c4ce1 cannot parse it, and would then ignore every revocation in the same file.
func SelectCredentialsFile(path string, scope Scope) string {
	if scope.Admin.IsZero() {
		return path
	}
	return getAdminFile(path)
}

func getAdminFile(path string) string { return strings.TrimSuffix(path, ".toml") + ".admin.toml" }

// listCredentialsFiles returns the credentials file at path, which may be empty, and its admin file.
func listCredentialsFiles(path string) []string {
	if path == "" {
		return nil
	}
	return []string{path, getAdminFile(path)}
}

// ReadCredentials returns the entries of the credentials file at path and of its admin file. A missing file has none.
// The files can have different authors, so a name may be in both.
func ReadCredentials(path string) (credentials []Credential, err error) {
	for _, file := range listCredentialsFiles(path) {
		entries, err := readCredentialsFile(file)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if slices.ContainsFunc(credentials, func(other Credential) bool { return other.TokenHash == entry.TokenHash }) {
				return nil, fmt.Errorf("%s: token_sha256 of credential %q is also in %s", file, entry.Name, path)
			}
		}
		credentials = append(credentials, entries...)
	}
	return credentials, nil
}

func readCredentialsFile(path string) ([]Credential, error) {
	var document credentialsDocument
	if err := config.ReadTOML(path, &document); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := validateCredentials(document.Credentials); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return document.Credentials, nil
}

// readIntactEntries returns the entries of an invalid credentials file that are valid by themselves. An unreadable file has none.
func readIntactEntries(path string) (credentials []Credential) {
	text, _ := config.ReadText(path)
	for _, table := range tableStartPattern.Split(string(text), -1) {
		var document credentialsDocument
		if toml.NewDecoder(strings.NewReader("["+table)).DisallowUnknownFields().Decode(&document) == nil {
			credentials = append(credentials, document.Credentials...)
		}
	}
	return credentials
}

func validateCredentials(credentials []Credential) error {
	names, hashes := map[string]bool{}, map[protocol.Hash]bool{{}: true}
	for _, credential := range credentials {
		switch {
		case !namePattern.MatchString(credential.Name):
			return fmt.Errorf("credential name is %q, expected 1 to 64 letters, digits or characters of _.@-", credential.Name)
		case names[credential.Name]:
			return fmt.Errorf("a credential named %q already exists", credential.Name)
		case hashes[credential.TokenHash]:
			return fmt.Errorf("token_sha256 of credential %q is missing or repeated", credential.Name)
		case credential.Scope.String() == "":
			return fmt.Errorf("credential %q has no scope", credential.Name)
		}
		names[credential.Name], hashes[credential.TokenHash] = true, true
	}
	return nil
}

// AddCredential makes the nodes with the credentials file at path accept token. It creates or changes the result of SelectCredentialsFile.
func AddCredential(path, name string, scope Scope, token string) error {
	added := Credential{Name: name, Scope: scope, TokenHash: hashToken(token)}
	return updateCredentials(SelectCredentialsFile(path, scope), func(credentials []Credential) ([]Credential, error) {
		existing, err := ReadCredentials(path)
		for _, other := range existing {
			err = cmp.Or(err, validateCredentials([]Credential{other, added}))
		}
		return append(credentials, added), cmp.Or(err, validateCredentials([]Credential{added}))
	})
}

// RemoveCredential deletes the credential called name from the credentials file at path or its admin file, and returns that file.
// If both have the name, it deletes the entry of the former, and returns an error about the other.
func RemoveCredential(path, name string) (changedFile string, err error) {
	for _, file := range listCredentialsFiles(path) {
		err := updateCredentials(file, func(credentials []Credential) ([]Credential, error) {
			index := slices.IndexFunc(credentials, func(credential Credential) bool { return credential.Name == name })
			if index < 0 {
				return nil, errNoCredential
			}
			return slices.Delete(credentials, index, index+1), nil
		})
		if err == nil && file == path && slices.ContainsFunc(readIntactEntries(getAdminFile(path)), func(other Credential) bool { return other.Name == name }) {
			err = fmt.Errorf("revoked %q in %s, but %s has a credential of the same name: repeat the command to revoke that too", name, path, getAdminFile(path))
		}
		if !errors.Is(err, errNoCredential) {
			return file, err
		}
	}
	return "", fmt.Errorf("%s has %w named %q", path, errNoCredential, name)
}

// updateCredentials locks the file's directory, so that a concurrent command cannot undo a revocation.
func updateCredentials(path string, update func([]Credential) ([]Credential, error)) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory.Name(), err)
	}
	credentials, err := readCredentialsFile(path)
	if err != nil {
		return err
	}
	if credentials, err = update(credentials); err != nil {
		return err
	}
	if err := config.WriteTOML(path, credentialsDocument{credentials}, config.PublicFileMode); err != nil {
		return err
	}
	return directory.Sync()
}
