package apiconv

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// MessageJSON embeds an API message in a document of encoding/json, with its protobuf
// field names, its zero values, and its 64-bit integers as strings.
type MessageJSON struct{ proto.Message }

// MarshalJSON implements json.Marshaler.
func (m MessageJSON) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m.Message)
}

// FormatEnum returns the name of an API enum value in lower case, without prefix.
func FormatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
