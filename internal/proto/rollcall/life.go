package rollcall

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
)

// LifePath is where a ledger tells placers the Life that its blob store names.
const LifePath = "/v1/life"

const maxLife = 256

// A Life numbers an incarnation of a cluster. Each restore has a higher one. The zero Life stands for one that is not known.
type Life struct {
	Incarnation string `json:"incarnation,omitempty"`
	Number      uint32 `json:"life,omitempty"`
}

// AskLife returns the number of an incarnation's life, or zero if its ledger at addr does not give one.
func AskLife(ctx context.Context, client *http.Client, addr, incarnation string) (uint32, error) {
	reply, err := post(ctx, client, addr, LifePath, 0, url.Values{})
	if err != nil {
		return 0, err
	}
	defer func() { _ = reply.Body.Close() }()
	var life Life
	if reply.StatusCode == http.StatusOK {
		err = json.NewDecoder(io.LimitReader(reply.Body, maxLife)).Decode(&life)
	}
	if life.Incarnation != incarnation {
		return 0, err
	}
	return life.Number, err
}

// LifeHandler serves LifePath.
func LifeHandler(posted func(context.Context) Life) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(posted(r.Context())) // The placer asks again.
	})
}
