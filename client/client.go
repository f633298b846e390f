// Package client runs sealed jobs on a Capline cluster. The capline command is built on it.
//
// A job takes three steps. [NewJob] makes the job's secret and saves it in a local folder. [Client.Submit] seals
// each group of documents under its own key, uploads the ciphertext and opens the job. [Client.Labels] and
// [Client.Summary] open the results.
//
// The folder holds the secret and the documents' IDs, so losing it loses the results. But once [Client.SharedLogin] has been
// called, each new job's folder is deposited in the cluster, under a key in that login, and [Client.OpenJob] fetches it.
//
// The cap is counted for each upload, over all its runs: use [Client.Rerun] to run documents again. Submit refuses
// documents that the customer has sent before, from any machine, but for those that a program sent with release 59ac79b
// or earlier. That takes the customer's key, which the first Submit
// makes and keeps beside its job. To submit from elsewhere, use the token that [Client.SharedLogin] returns.
//
// Every call rides out dead placers and elections by itself, and is safe to repeat, but for those that make tokens:
// [Client.Invite] gives each only once, and every [Client.Reissue] ends the one before. [CodeOf] tells errors apart.
package client

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"

	"capline/internal/customer/results"
	"capline/internal/customer/submit"
	"capline/internal/proto/api"
)

// Options adjust a Client. The zero value suits most uses.
type Options struct {
	// Placers, as host:port, replace the addresses in the token, and any that the operator adds.
	Placers []string
	// Patience is how long a call or an upload keeps trying while the cluster does not answer. The default is a minute.
	Patience time.Duration
	// Dial, if set, opens the connections to placers, in place of TCP and any proxy. TLS is added to them.
	Dial func(ctx context.Context, addr string) (net.Conn, error)
	// SentDir keeps the customer's key, and a copy of its record of sent documents. The default is "sent" beside the jobs' folders.
	SentDir string
	// Tried, if set, is told on how many documents a module's compiled code agreed with an interpreter, before its job opens.
	// That is none if the interpreter is too slow for it. A job for which they differ is Invalid.
	Tried func(documents int)
}

// A Client makes calls under one customer's or operator's token. It is safe for concurrent use.
type Client struct {
	caller *api.Caller
	engine *submit.Engine
	reader *results.Reader
}

// New returns a Client for the cluster that issued the token. It does not connect yet.
func New(token string, options Options) (*Client, error) {
	parsed, err := api.ParseToken(token)
	if err != nil {
		return nil, err
	}
	if len(options.Placers) > 0 {
		parsed.Addrs = slices.Clone(options.Placers)
	}
	caller := api.NewCallerVia(parsed, options.Dial)
	if len(options.Placers) == 0 {
		caller.FollowPlacers(api.Added{}, func(api.Added) {})
	}
	caller.Patience = cmp.Or(options.Patience, caller.Patience)
	c := &Client{caller: caller, engine: submit.New(caller, options.SentDir, options.Tried), reader: results.NewReader(caller, options.Tried)}
	c.reader.OpenBook, c.reader.OpenJob = c.engine.OpenBook, c.engine.OpenJob
	return c, nil
}

// Close closes idle connections.
func (c *Client) Close() { c.caller.Close() }

// Caller returns what makes the client's calls, for Capline's own tools.
func (c *Client) Caller() *api.Caller { return c.caller }

// Engine returns what opens the client's jobs, for Capline's own tools.
func (c *Client) Engine() *submit.Engine { return c.engine }

// Reader returns what reads their results, for Capline's own tools.
func (c *Client) Reader() *results.Reader { return c.reader }

// WhoAmI describes the holder of the token.
func (c *Client) WhoAmI(ctx context.Context) (Who, error) {
	return api.WhoAmI.Call(ctx, c.caller, api.None{})
}
