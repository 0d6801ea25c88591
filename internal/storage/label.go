package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// labelName is the file that says what a part of a data directory is. Each part has
	// its own, because operators mount, link and copy parts separately.
	labelName          = "LABEL"
	validatorField     = "validator"
	checksumLineFormat = "checksum %08x\n"
	checksumLineBytes  = len("checksum 00000000\n")
)

// Identity is what a data directory and each of its parts are bound to.
type Identity struct {
	Network protocol.Hash
	// Archive selects the role of an archive instead of that of a validator.
	Archive bool
	// Validator is the key whose votes the logs hold. It is zero for an archive, and for a tool that does not vote.
	Validator protocol.PublicKey
}

type labelField struct{ key, value string }

// listLabelFields returns the label of part, in the order in which it is compared.
func (i Identity) listLabelFields(part string) []labelField {
	role, version := "validator", formatVersion
	if i.Archive {
		role = "archive"
	}
	if part == historyIndexName {
		version = HistoryIndexVersion
	}
	fields := []labelField{{"part", part}, {"format", strconv.Itoa(version)}, {"network", i.Network.String()}, {"role", role}}
	if i.bindsValidator(part) {
		fields = append(fields, labelField{validatorField, i.Validator.String()})
	}
	return fields
}

// bindsValidator reports whether the label of part must have validatorField.
func (i Identity) bindsValidator(part string) bool {
	_, isLog := parseLogName(part)
	return isLog && !i.Validator.IsZero()
}

func formatChecksum(text string) string {
	return fmt.Sprintf(checksumLineFormat, crc32.ChecksumIEEE([]byte(text)))
}

func encodeLabel(fields []labelField) (content []byte) {
	for _, field := range fields {
		content = fmt.Appendln(content, field.key, field.value)
	}
	return append(content, formatChecksum(string(content))...)
}

// readLabel returns the fields of the label of part, or nil if it is missing or fails its checksum.
func (d *Directory) readLabel(part string) (map[string]string, error) {
	content, err := readFile(d.files, d.files.PathJoin(d.path, part, labelName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var fields map[string]string
	if text := string(content[:max(len(content)-checksumLineBytes, 0)]); string(content) == text+formatChecksum(text) {
		fields = map[string]string{}
		for line := range strings.Lines(text) {
			key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			fields[key] = value
		}
	}
	return fields, nil
}

// listParts returns, in order, the names of the logs, the savepoint directories, the store and the history index that exist.
func (d *Directory) listParts() ([]string, error) {
	names, err := listIfExists(d.files, d.path)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		_, isLog := parseLogName(name)
		return !isLog && !isSavepointsName(name) && name != storeName && name != historyIndexName
	}), err
}

// checkLabels returns ErrIncompatible if a part belongs to another identity.
func (d *Directory) checkLabels() error {
	parts, err := d.listParts()
	if err != nil {
		return err
	}
	hasLabel := false
	for _, part := range parts {
		stored, err := d.readLabel(part)
		if err != nil {
			return err
		}
		hasLabel = hasLabel || stored != nil
		for _, expected := range d.identity.listLabelFields(part) {
			// Earlier releases and snapshot imports record no validator.
			if value, found := stored[expected.key]; stored != nil && value != expected.value && (found || expected.key != validatorField) {
				return fmt.Errorf("%w: the label of %s has %s %s, expected %s",
					ErrIncompatible, d.files.PathJoin(d.path, part), expected.key, stored[expected.key], expected.value)
			}
		}
	}
	// The first release wrote no labels, but only its archives created this part.
	if !d.identity.Archive && slices.Contains(parts, historyIndexName) {
		return fmt.Errorf("%w: %s holds a history index, so it belongs to an archive, but archive is false", ErrIncompatible, d.path)
	}
	if !d.identity.Archive && !hasLabel && d.hasOnlyArchiveLogs(parts) {
		return fmt.Errorf("%w: %s holds every batch since genesis and no vote, so it belongs to an archive, but archive is false; "+
			"a validator that has never voted can start on an empty directory instead", ErrIncompatible, d.path)
	}
	return nil
}

// maxRoleSegments is the number of segments at each end of a log that are searched for a vote.
const maxRoleSegments = 4

// hasOnlyArchiveLogs reports whether parts has a log with batches, and no log that was pruned or shows a vote.
// A log that cannot be read proves nothing. Its recovery reports the cause.
func (d *Directory) hasOnlyArchiveLogs(parts []string) (hasBatch bool) {
	for _, part := range parts {
		if _, isLog := parseLogName(part); !isLog {
			continue
		}
		log := &Log{files: d.files, directory: d.files.PathJoin(d.path, part)}
		view, _, err := log.listSegments()
		if err != nil || len(view.firsts) > 0 && view.firsts[0] > 1 {
			return false
		}
		for index, first := range view.firsts {
			if index >= maxRoleSegments && index < len(view.firsts)-maxRoleSegments {
				continue
			}
			_, scan, err := log.loadSegment(segmentID{view.generation, first})
			if err != nil || scan.hasVote {
				return false
			}
			hasBatch = hasBatch || len(scan.batches) > 0
		}
	}
	return hasBatch
}

// preparePart creates part, its label and its validatorField if they are missing, and returns its
// path. OpenDirectory has already compared every valid label.
func (d *Directory) preparePart(part string) (string, error) {
	path := d.files.PathJoin(d.path, part)
	if stored, err := d.readLabel(part); err != nil || stored != nil && (stored[validatorField] != "" || !d.identity.bindsValidator(part)) {
		return path, err
	}
	if err := createDirectory(d.files, path); err != nil {
		return "", err
	}
	return path, writeFile(d.files, d.files.PathJoin(path, labelName), encodeLabel(d.identity.listLabelFields(part)))
}
