package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"capline/internal/cli/profile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/release"
)

func (a *clusterCommands) clusterPublishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "publish FOLDER",
		Short: "Offer workers a signed release to update to",
		Long: `Upload the volunteers' archives of a release that scripts/release has built and signed. It takes the place of the one that was offered.
A worker takes it only if it is signed with the key that its volunteer has given it, and is newer than its own program.`,
		Example: "  SIGNING_KEY=release-key scripts/release dist\n  capline cluster publish dist",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			built, err := readRelease(args[0])
			if err != nil {
				return usageErrorf("cannot publish %s: %w", args[0], err)
			}
			caller, err := a.caller(profile.Operator)
			if err != nil {
				return err
			}
			if err := built.publish(cmd.Context(), caller, func(name string) { a.notef("Uploading %s.", name) }); err != nil {
				return err
			}
			result := map[string]any{"version": built.Version, "date": built.Date, "key": built.Signer.Fingerprint(), "archives": built.names()}
			return a.emit(result, func(p *page) {
				p.linef("Workers are now offered release %s, signed with the key %s. `capline machines list` shows what each runs.", built.Note, built.Signer.Fingerprint())
			})
		},
	}
	a.addTokenFlag(cmd)
	return cmd
}

// A builtRelease is a folder that scripts/release has written.
type builtRelease struct {
	release.Release
	signed   release.Signed
	archives map[string][]byte
}

func (b builtRelease) names() []string { return slices.Sorted(maps.Keys(b.archives)) }

// readRelease checks it as workers will, but for whose key it has.
func readRelease(dir string) (b builtRelease, err error) {
	read := func(name string, limit int64) (content []byte) {
		var info fs.FileInfo
		if err == nil {
			info, err = os.Stat(filepath.Join(dir, name))
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
			err = fmt.Errorf("it has no %s: build it with scripts/release, with SIGNING_KEY set", name)
		case err != nil:
		case info.Size() > limit:
			err = fmt.Errorf("%s is larger than the limit of %s", name, humanize.IBytes(uint64(limit)))
		default:
			content, err = os.ReadFile(filepath.Join(dir, name))
		}
		return content
	}
	b.signed.Sums, b.signed.Signature = read(release.SumsFile, release.MaxSigned), read(release.SignatureFile, release.MaxSigned)
	b.signed.Note = read(release.NoteFile, release.MaxSigned)
	if err == nil {
		b.Release, err = b.signed.Open()
	}
	b.archives = map[string][]byte{}
	for name := range b.Hashes {
		if !b.IsVolunteers(name) {
			continue
		}
		b.archives[name] = read(name, release.MaxArchive)
		if err == nil {
			err = b.Check(name, b.archives[name])
		}
	}
	if err == nil && len(b.archives) == 0 {
		err = errors.New("it has no volunteer's archive")
	}
	return b, err
}

func (b builtRelease) publish(ctx context.Context, caller *api.Caller, begin func(name string)) error {
	offer := api.Published{Signed: b.signed, Sizes: map[ident.Hash]int64{}}
	for _, name := range b.names() {
		begin(name)
		piece := api.ReleasePiece{Archive: b.Hashes[name]}
		for piece.Bytes = range slices.Chunk(b.archives[name], api.ReleasePieceBytes) {
			if _, err := api.PutReleasePiece.Call(ctx, caller, piece); err != nil {
				return err
			}
			piece.Index++
		}
		offer.Sizes[piece.Archive] = int64(len(b.archives[name]))
	}
	_, err := api.PublishRelease.Call(ctx, caller, offer)
	return err
}
