package custody

import (
	"errors"
	"testing"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/keys"
)

func TestParametersEndWithTheirJobsKeyAndAreMendedWithIt(t *testing.T) {
	ctx, v, params := t.Context(), NewVault(NewSecret(), ident.Hash{1}), []byte("a prompt")
	v.UseStore(must.Get(blob.Open(t.TempDir())))
	for _, input := range [][]keys.JobSecret{nil, {keys.NewJobSecret()}} {
		secret := keys.NewJobSecret()
		order := &job.Order{ID: secret.ID(), Terms: job.Terms{Params: ident.Hash{1}}, WrappedSecret: must.Get(v.WrapWithParams(ctx, params, secret, input...))}
		if input != nil {
			order.Rerun = new(job.Rerun)
		}
		admits := func() bool { return v.Admit(ctx, order) == nil && string(v.jobs.get(order.ID).params) == "a prompt" }
		atFirst, err := admits(), v.DestroyKey(ctx, order.ID)
		_, destroyed := v.readParams(ctx, order)
		if err := errors.Join(err, v.Mend(ctx, params, secret, input...)); err != nil || !atFirst || destroyed == nil || !admits() {
			t.Errorf("at first %v, once destroyed %v, and once mended %v (%v)", atFirst, destroyed, admits(), err)
		}
	}
}
