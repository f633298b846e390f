package control_test

import (
	"errors"
	"fmt"
	"testing"

	"capline/client"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

func TestADepositIsItsCustomersAloneWithinItsQuotaAndEndsWithItsJob(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	own, other, proof := s.customer.Caller(), s.connect(s.invite(api.Customer, "other")[0].Token.Encode()).Caller(), ident.Hash{1}
	for _, caller := range []*api.Caller{own, other} {
		for _, offered := range []api.DepositKey{{Number: 2, Name: ident.Hash{2}}, {Number: 1, Name: api.DepositKeyName(proof)}, {Number: 1, Name: ident.Hash{3}}} {
			must(api.SetDepositKey.Call(s.ctx, caller, offered))
		}
	}
	in := client.InputOf([][]client.Document{{{ID: "a", Bytes: []byte("alpha")}}})
	j := must(client.NewJob(t.TempDir(), in, client.JobOptions{Cap: client.Percent(100)}))
	customer := must(s.customer.Submit(s.ctx, j, in, nil)).Customer
	piece := api.DepositPiece{DepositRef: api.DepositRef{Job: j.ID(), Proof: proof}, Sealed: make([]byte, api.DepositPieceBytes)}
	if !must(api.PutDepositPiece.Call(s.ctx, own, piece)) || must(api.PutDepositPiece.Call(s.ctx, own, piece)) {
		t.Error("an entry's place must be free just once")
	}
	expectOfEachCall := func(code api.Code, who string, caller *api.Caller, piece api.DepositPiece) {
		s.expect(code, who+" putting", errOf(api.PutDepositPiece.Call(s.ctx, caller, piece)))
		s.expect(code, who+" getting", errOf(api.GetDepositPiece.Call(s.ctx, caller, piece)))
		s.expect(code, who+" looking", errOf(api.GetDeposit.Call(s.ctx, caller, piece.DepositRef)))
		s.expect(code, who+" wrapping", errOf(api.WrapDeposit.Call(s.ctx, caller, api.DepositWrap{DepositRef: piece.DepositRef, Sealed: []byte{1}})))
	}
	unproven := piece
	unproven.Proof = api.DepositKeyName(proof)
	expectOfEachCall(api.Refused, "a login with no key", own, unproven)
	expectOfEachCall(api.NotFound, "another customer", other, piece)
	s.expect(api.NotFound, "another's function", errOf(api.ReadFunction.Call(s.ctx, other, api.FunctionBlob{Job: j.ID()})))
	s.expect(api.Invalid, "a blob of no function", errOf(api.ReadFunction.Call(s.ctx, own, api.FunctionBlob{Job: j.ID(), Kind: "../keys"})))

	s.check(s.operator.SetQuota(s.ctx, client.QuotaRequest{Customer: customer, Stored: new(int64(1))}))
	var err error
	for ; err == nil && piece.Number < 10; piece.Number++ {
		_, err = api.PutDepositPiece.Call(s.ctx, own, piece)
	}
	s.expect(api.Refused, fmt.Sprint("piece ", piece.Number), err)
	if piece.Number < 4 {
		t.Error("a job that was admitted must have room for its IDs")
	}
	s.check(errors.Join(errOf(s.customer.Cancel(s.ctx, j.ID())), s.customer.Delete(s.ctx, j.ID())))
	expectOfEachCall(api.NotFound, "after the deletion", own, piece)
}
