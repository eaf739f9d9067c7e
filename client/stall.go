package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// stallTimeout is three times the interval of an idle stream's comments.
const stallTimeout = 45 * time.Second

// sendWithStallTimeout is sendRequest, but fails if the response or a read of its body waits for stallTimeout.
func (client *Client) sendWithStallTimeout(request *http.Request) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("the node sent nothing for %s", stallTimeout)) })
	defer timer.Stop()
	body, err := client.sendRequest(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	return timedBody{body, timer, cancel}, nil
}

// timedBody runs its timer only during a read, so that the caller's own work does not count.
type timedBody struct {
	body   io.ReadCloser
	timer  *time.Timer
	cancel context.CancelCauseFunc
}

func (timed timedBody) Read(buffer []byte) (int, error) {
	timed.timer.Reset(stallTimeout)
	defer timed.timer.Stop()
	return timed.body.Read(buffer)
}

func (timed timedBody) Close() error {
	defer timed.cancel(nil)
	return timed.body.Close()
}
