package netdir

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// errInvalidPrivateKey omits the text, which may be most of a secret.
var errInvalidPrivateKey = errors.New("invalid private key, expected " + protocol.PrivateKeyPrefix + " and 64 hexadecimal digits")

var errPublicKey = errors.New("the value is a public key, expected a private key")

// PrivateKey is an Ed25519 seed. Its text form is hexadecimal. In a key file, protocol.PrivateKeyPrefix
// precedes it. The prefix is optional wherever a private key is read.
type PrivateKey [32]byte

// GenerateKey returns a key from the operating system's random source.
func GenerateKey() PrivateKey {
	var key PrivateKey
	rand.Read(key[:])
	return key
}

// NewSigner expands the key, which costs about as much as one signature.
func (k PrivateKey) NewSigner() protocol.Signer {
	return protocol.NewSigner(k)
}

// DeriveKey returns the key with the given index in the family that purpose names.
func (k PrivateKey) DeriveKey(purpose string, index uint64) PrivateKey {
	return protocol.DeriveSeed(k, purpose, index)
}

// String hides the key from logs and error messages.
func (PrivateKey) String() string { return "(private key)" }

// MarshalText implements encoding.TextMarshaler.
func (k PrivateKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PrivateKey) UnmarshalText(text []byte) error {
	if _, err := protocol.ParsePublicKey(string(text)); err == nil {
		return errPublicKey
	}
	decoded, err := hex.AppendDecode(nil, bytes.TrimPrefix(bytes.TrimSpace(text), []byte(protocol.PrivateKeyPrefix)))
	if err != nil || len(decoded) != len(k) {
		return errInvalidPrivateKey
	}
	*k = PrivateKey(decoded)
	return nil
}

// ReadKeyFile reads the private key at path. It refuses a file that other users can access.
func ReadKeyFile(path string) (PrivateKey, error) {
	var key PrivateKey
	text, err := config.ReadText(path)
	if err != nil {
		return key, err
	}
	if err := key.UnmarshalText(text); err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	// Without a prefix or a proof, only the file's name tells the two kinds apart.
	if filepath.Ext(path) == ".pub" && !bytes.Contains(text, []byte(protocol.PrivateKeyPrefix)) {
		return key, fmt.Errorf("%s: %w", path, errPublicKey)
	}
	return key, checkPrivateMode(path)
}

// WriteKeyFile durably creates a key file with mode 0600. It never replaces an existing file.
func WriteKeyFile(path string, key PrivateKey) error {
	return writePrivateFile(path, append(hex.AppendEncode([]byte(protocol.PrivateKeyPrefix), key[:]), '\n'))
}

func checkPrivateMode(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return fmt.Errorf("%s holds private keys but has mode %04o: run chmod 600 on it", path, mode)
	}
	return nil
}

func readPrivateText(path string) ([]byte, error) {
	if err := checkPrivateMode(path); err != nil {
		return nil, err
	}
	return config.ReadText(path)
}

// appendPrivateText durably replaces the file at path with its text in UTF-8, followed by lines.
// A failure or a crash leaves the old or the new file. A lock on the directory serializes processes.
func appendPrivateText(path string, lines []byte) (err error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	} else if _, statErr := os.Lstat(path); statErr == nil {
		return err // The link's target is missing.
	}
	if err := os.MkdirAll(filepath.Dir(path), config.DirectoryMode); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	text, err := readPrivateText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := replacePrivateFile(path, append(text, lines...)); err != nil {
		return err
	}
	return directory.Sync()
}

// replacePrivateFile atomically writes the file at path. An existing one keeps its owner, who could not read a file of root.
func replacePrivateFile(path string, data []byte) (err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(config.PrivateFileMode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	var existing syscall.Stat_t
	if syscall.Stat(path, &existing) == nil && int(existing.Uid) != os.Geteuid() {
		if err := file.Chown(int(existing.Uid), int(existing.Gid)); err != nil {
			return err
		}
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// writePrivateFile creates path, which must not exist, and syncs the file and its directory.
// It removes the file after a failed write.
func writePrivateFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), config.DirectoryMode); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, config.PrivateFileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
