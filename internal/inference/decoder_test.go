package inference

import (
	"slices"
	"testing"
)

func TestTheBestTokenIsTheHighestOfTheLogitsHoweverTheyWereReached(t *testing.T) {
	newDecoder := func() *decoder { return &open("prompt", question+"}").task.(*prompter).Decoder }
	stepped, tokens := newDecoder(), []uint32{7, 100, 31}
	stepped.remember(tokens[:2])
	for range 5 {
		want := slices.Clone(newDecoder().predict(tokens))
		next := stepped.best(tokens, nil)
		if int(next) != highest(want) || !slices.Equal(stepped.predict(tokens), want) {
			t.Fatalf("after %v it chose %d, or its logits differ from those read at once", tokens, next)
		}
		if got := stepped.best(tokens, []uint32{8, 9}); got != uint32(8+highest(want[8:10])) {
			t.Errorf("of 8 and 9 it chose %d", got)
		}
		tokens = append(tokens, next)
	}
}
