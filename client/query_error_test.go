package client

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// The managers keep the connections open, as real ones do between the commit of a suspension and the close.
func TestReadThatOvertakesTheDisconnectionOfASuspendedKeyIsRefused(t *testing.T) {
	const denied = api.ResultCode_RESULT_CODE_PERMISSION_DENIED
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}
	reads := map[string]func(context.Context, *Client) error{
		"Read": func(ctx context.Context, c *Client) error {
			_, _, err := c.Read(ctx, query)
			return err
		},
		"WaitForChange": func(ctx context.Context, c *Client) error {
			_, _, err := c.WaitForChange(ctx, query, 1)
			return err
		},
		"Watch": func(ctx context.Context, c *Client) error { return (<-c.Watch(ctx, query, 1)).Err },
		"GetEventCheckpoint": func(ctx context.Context, c *Client) error {
			_, err := c.GetEventCheckpoint(ctx)
			return err
		},
	}
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
				key := certificate.GenerateKey()
				c := f.dialConfig(Config{Key: key, Trust: f.epoch.Trust})
				readWithRejection := func(message string) error {
					f.setFilter(func(request *api.ClientRequest, response *api.ClientResponse) bool {
						if response.Read != nil {
							setResult(request, response, &api.QueryResult{Code: denied, Message: message})
						}
						return true
					}, 0, 1, 2, 3)
					ctx, cancel := context.WithCancel(t.Context())
					defer cancel()
					return read(ctx, c)
				}

				for _, explanation := range []string{"", "is suspended, and so ", "has expired, and so "} {
					message := fmt.Sprintf("key %s %s%s", key.Public(), explanation, api.UnknownReaderReason)
					err := readWithRejection(message)
					require.ErrorIs(t, err, ErrRefused)
					require.ErrorIs(t, err, ErrUnknownKey)
					require.ErrorContains(t, err, message)
					require.False(t, IsTransient(err))
					require.Equal(t, api.ResultCode_RESULT_CODE_UNSPECIFIED, GetResultCode(err))
				}
				// Other rejections stay rejections, even if they repeat that text.
				err := readWithRejection(`operator "a" may not read ` + api.UnknownReaderReason)
				require.Equal(t, denied, GetResultCode(err))
				require.NotErrorIs(t, err, ErrRefused)
			})
		})
	}
}
