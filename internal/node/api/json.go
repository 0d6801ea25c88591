package api

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// jsonCodec is a connect.Codec, named after its content subtype. Unlike the
// default, it writes zero values, so that an empty account has a balance, and it
// rejects unknown fields, so that a misspelled minimum height is not ignored.
// It also rejects a request that omits its chain or partition.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	if err := checkJSONElements(data); err != nil {
		return wrapParseError(err)
	}
	request := message.(proto.Message)
	if err := protojson.Unmarshal(data, request); err != nil {
		return wrapParseError(err)
	}
	return wrapParseError(checkRequiredFields(request.ProtoReflect(), data))
}
