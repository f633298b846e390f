package control_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"capline/client"
	"capline/internal/proto/api"
)

// noise is an input of one document a group, each of so many bytes.
type noise int

func (n noise) Measure(int) (int, int64) { return 1, int64(n) }

func (n noise) Reader(context.Context) func(int) ([]client.Document, error) {
	text := make([]byte, n)
	return func(group int) ([]client.Document, error) {
		dice := rand.NewPCG(1, uint64(group))
		for i := range text {
			text[i] = "abcdefghijklm   "[dice.Uint64()%16]
		}
		return []client.Document{{ID: fmt.Sprint("ACME", group), Bytes: text}}, nil
	}
}

// BenchmarkDeposit times a program's Submit, whose packs wait for their parts to be deposited, and OpenJob in an empty folder.
func BenchmarkDeposit(b *testing.B) {
	s, customers := newSite(b, ""), 0
	for _, size := range [][2]int{{100, 600}, {200_000, 100}, {20_000, 10_000}} {
		in := client.Input{Groups: size[0], Index: noise(size[1]), Fingerprint: [32]byte{1}}
		submit := func(b *testing.B, isDeposited bool) (*client.Client, *client.Job) {
			b.StopTimer()
			customers++
			token := s.invite(api.Customer, fmt.Sprint("firm-", customers))[0].Token.Encode()
			login := must(api.ParseToken(must(s.connect(token).SharedLogin(s.ctx, b.TempDir()))))
			if !isDeposited {
				login.DepositKey = api.Secret{}
			}
			c, j := s.connect(login.Encode()), must(client.NewJob(b.TempDir(), in, client.JobOptions{Cap: client.Percent(100)}))
			b.StartTimer()
			must(c.Submit(s.ctx, j, in, nil))
			return c, j
		}
		for _, isDeposited := range []bool{false, true} {
			b.Run(fmt.Sprintf("%dx%d/submit/deposited=%v", size[0], size[1], isDeposited), func(b *testing.B) {
				for range b.N {
					c, j := submit(b, isDeposited)
					b.StopTimer()
					s.check(c.Delete(s.ctx, j.ID()))
				}
			})
		}
		b.Run(fmt.Sprintf("%dx%d/fetch", size[0], size[1]), func(b *testing.B) {
			c, j := submit(b, true)
			for b.Loop() {
				must(c.OpenJob(s.ctx, b.TempDir(), j.ID()))
			}
		})
	}
}
