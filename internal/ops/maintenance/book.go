package maintenance

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The limits of a Book.
const (
	// MaxDuration is the longest time for which an outage can be reserved.
	MaxDuration = 24 * time.Hour
	maxEntries  = 4096
	maxIDBytes  = 64
)

const (
	stateRequested = cairnv1.ReservationState_RESERVATION_STATE_REQUESTED
	stateGranted   = cairnv1.ReservationState_RESERVATION_STATE_GRANTED
	stateReleased  = cairnv1.ReservationState_RESERVATION_STATE_RELEASED

	bookFormatVersion = 1
)

// bookEntry is a stored reservation. A released one stays until its expiry, so that a delayed write cannot restore it.
type bookEntry struct {
	ID     string                   `json:"id"`
	Key    protocol.PublicKey       `json:"key"`
	State  cairnv1.ReservationState `json:"state"`
	Expiry time.Time                `json:"expiry"`
}

type bookFile struct {
	Version int                  `json:"version"`
	Entries map[string]bookEntry `json:"entries"`
}

// Book holds the reservations that one node has been sent. It is safe for concurrent use.
type Book struct {
	path string
	self protocol.PublicKey
	// writeMutex serializes Store. Readers do not take it, so a slow disk does not delay them.
	writeMutex sync.Mutex
	// entries is replaced and never modified. Its keys include the subject, so that a copy of
	// a faulty member's claim cannot displace the reservation with the same ID.
	entries atomic.Pointer[map[string]bookEntry]
	// drainID is the key in entries of the latest reservation of self that was granted since the Book was opened.
	drainID atomic.Pointer[string]
}

// OpenBook returns the Book of the node with key self. If the file at path
// is unreadable, it returns an empty Book together with the error.
func OpenBook(path string, self protocol.PublicKey) (*Book, error) {
	book, file := &Book{path: path, self: self}, bookFile{}
	book.entries.Store(&map[string]bookEntry{})
	switch err := config.ReadJSON(path, &file); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return book, err
	case file.Version != bookFormatVersion:
		return book, fmt.Errorf("%s has format version %d, expected %d", path, file.Version, bookFormatVersion)
	default:
		book.entries.Store(&file.Entries)
	}
	return book, nil
}

// ListReservations returns the reservations that are neither released nor expired, by ID.
func (b *Book) ListReservations() []*cairnv1.Reservation {
	return b.listEntries(func(entry bookEntry, remainingMs int64) bool { return entry.State != stateReleased && remainingMs > 0 })
}

// ListExpiredReservations returns the node's own granted reservations that have expired without a release, oldest first.
func (b *Book) ListExpiredReservations() []*cairnv1.Reservation {
	return b.listEntries(func(entry bookEntry, remainingMs int64) bool { return remainingMs <= 0 && b.isAwaitingEnd(entry) })
}

// isAwaitingEnd reports that the job that was granted entry for this node may still call End.
func (b *Book) isAwaitingEnd(entry bookEntry) bool {
	return entry.Key == b.self && entry.State == stateGranted && time.Since(entry.Expiry) < MaxDuration
}

func (b *Book) listEntries(isListed func(entry bookEntry, remainingMs int64) bool) (reservations []*cairnv1.Reservation) {
	entries := *b.entries.Load()
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		entry := entries[id]
		if remainingMs := time.Until(entry.Expiry).Milliseconds(); isListed(entry, remainingMs) {
			reservations = append(reservations, &cairnv1.Reservation{Id: entry.ID, Key: entry.Key.String(), State: entry.State, RemainingMs: max(remainingMs, 0)})
		}
	}
	return reservations
}

// IsDraining reports whether the node's own outage is reserved and still to come. A restart
// is that outage, so a reservation from the file does not count.
func (b *Book) IsDraining() bool {
	id := b.drainID.Load()
	if id == nil {
		return false
	}
	entry := (*b.entries.Load())[*id]
	return entry.State == stateGranted && time.Now().Before(entry.Expiry)
}

// StoreReservations returns nil once reservations are durable. It ignores one that it holds in the same or a later
// state. After a failed write they are still in effect until a restart, so that a node with a full disk drains.
func (b *Book) StoreReservations(reservations []*cairnv1.Reservation) error {
	b.writeMutex.Lock()
	defer b.writeMutex.Unlock()
	now, entries, drainID := time.Now(), map[string]bookEntry{}, b.drainID.Load()
	for id, entry := range *b.entries.Load() {
		if entry.Expiry.After(now) || b.isAwaitingEnd(entry) {
			entries[id] = entry
		}
	}
	for _, reservation := range reservations {
		entry, err := parseReservation(reservation, now)
		if err != nil {
			return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "%v", err)
		}
		id := entry.ID + " " + entry.Key.String()
		if entries[id].State >= entry.State {
			continue
		}
		entries[id] = entry
		if entry.Key == b.self && entry.State == stateGranted {
			drainID = &id
		}
	}
	if len(entries) > maxEntries {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "the node would hold %d reservations, more than the limit of %d", len(entries), maxEntries)
	}
	b.entries.Store(&entries)
	b.drainID.Store(drainID)
	if err := b.writeFile(entries); err != nil {
		return fmt.Errorf("store reservations beside key_file: %w", err)
	}
	return nil
}

func (b *Book) writeFile(entries map[string]bookEntry) error {
	if err := config.WriteJSON(b.path, bookFile{bookFormatVersion, entries}, config.PublicFileMode); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(b.path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func parseReservation(reservation *cairnv1.Reservation, now time.Time) (bookEntry, error) {
	entry := bookEntry{ID: reservation.Id, State: reservation.State, Expiry: now.Add(time.Duration(reservation.RemainingMs) * time.Millisecond)}
	switch {
	case len(reservation.Id) == 0 || len(reservation.Id) > maxIDBytes:
		return entry, fmt.Errorf("reservation id has %d bytes, expected 1 to %d", len(reservation.Id), maxIDBytes)
	case reservation.State < stateRequested || reservation.State > stateReleased:
		return entry, fmt.Errorf("reservation state is %v, expected requested, granted or released", reservation.State)
	case reservation.RemainingMs <= 0 || reservation.RemainingMs > MaxDuration.Milliseconds():
		return entry, fmt.Errorf("reservation remaining_ms is %d, expected 1 to %d", reservation.RemainingMs, MaxDuration.Milliseconds())
	}
	if err := entry.Key.UnmarshalText([]byte(reservation.Key)); err != nil {
		return entry, fmt.Errorf("reservation key: %w", err)
	}
	return entry, nil
}
