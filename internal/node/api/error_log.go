package api

import (
	"log/slog"
	"strings"
)

// serverErrorLog is the output of an http.Server's log. Any client can cause a failed
// handshake or a protocol error, so only a handler's panic is logged by default.
type serverErrorLog struct{ logger *slog.Logger }

func (l serverErrorLog) Write(line []byte) (int, error) {
	message, log := strings.TrimSpace(string(line)), l.logger.Debug
	if _, text, _ := strings.Cut(message, ": "); strings.HasPrefix(text, "panic serving") {
		log = l.logger.Error
	}
	log("client API server error", "error", message)
	return len(line), nil
}
