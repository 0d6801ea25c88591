package harness

import (
	"fmt"
	"os"
	"strconv"
)

const protocolVersionVariable = "CAIRN_TEST_PROTOCOL_VERSION"

// GetProtocolVersion returns the testnet.Spec.ProtocolVersion of a test that needs no particular one.
// It is 0, the default, unless the environment has CAIRN_TEST_PROTOCOL_VERSION.
func GetProtocolVersion() uint32 {
	text := os.Getenv(protocolVersionVariable)
	if text == "" {
		return 0
	}
	version, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		panic(fmt.Sprintf("%s is %q, expected a number", protocolVersionVariable, text))
	}
	return uint32(version)
}
