package access

import (
	"log"
	"log/slog"
	"strings"
)

// NewErrorLog returns an http.Server.ErrorLog whose lines become records of logger with message. Any client can
// cause a failed handshake or a protocol error, so only a handler's panic is logged by default.
func NewErrorLog(logger *slog.Logger, message string) *log.Logger {
	return log.New(serverErrorLog{logger, message}, "", 0)
}

type serverErrorLog struct {
	logger  *slog.Logger
	message string
}

func (l serverErrorLog) Write(line []byte) (int, error) {
	cause, writeRecord := strings.TrimSpace(string(line)), l.logger.Debug
	if _, text, _ := strings.Cut(cause, ": "); strings.HasPrefix(text, "panic serving") {
		writeRecord = l.logger.Error
	}
	writeRecord(l.message, "error", cause)
	return len(line), nil
}
