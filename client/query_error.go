package client

import (
	"fmt"
	"strings"

	"github.com/quorate/quorate/api"
)

// newQueryError returns the error for result, which is verified and has another code than RESULT_CODE_APPLIED.
//
// The block that ends a key's rights both changes the results of its reads and makes the managers close its connections.
// Either can reach the client first, so both give an error that matches ErrRefused and ErrUnknownKey.
func (c *Client) newQueryError(result *api.QueryResult) error {
	if result.Code == api.ResultCode_RESULT_CODE_PERMISSION_DENIED &&
		strings.HasPrefix(result.Message, fmt.Sprintf("key %s ", c.key.Public())) && strings.HasSuffix(result.Message, api.UnknownReaderReason) {
		return &QuorumError{Summary: ErrUnknownKey.Error() + ": " + result.Message, isKeyUnknown: true}
	}
	return &RejectedError{Code: result.Code, Message: result.Message}
}
