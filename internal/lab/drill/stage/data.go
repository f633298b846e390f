package stage

import (
	"context"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"time"

	"capline/client"
	"capline/internal/lab/drill/fleet"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/proto/spec"
)

// OfferData takes the file of each of the cast's jobs, before any machine enrolls. It starts the mirror, if the drill has one.
func (s *Stage) OfferData(ctx context.Context, files []client.Data) error {
	offer := &fleet.DataOffer{OnHost: map[spec.DataID]fleet.HostFile{}}
	for i, file := range files {
		if !file.IsZero() && s.options.Listen == "" {
			offer.OnHost[file.ID()] = fleet.HostFile{Name: s.cast.Jobs[s.cast.Work[i].Class].Data, Path: file.Path}
		}
	}
	if s.cast.Cluster.Mirror {
		s.mirror = httptest.NewUnstartedServer(mirrorOf(files))
		s.mirror.Config.ErrorLog = log.New(io.Discard, "", 0) // Machines vanish in the middle of handshakes.
		s.mirror.StartTLS()
		offer.MirrorCertificate = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.mirror.Certificate().Raw})
		if err := s.addMirror(ctx); err != nil {
			return fmt.Errorf("telling the cluster of the mirror: %w", err)
		}
	}
	s.Fleet.OfferData(offer)
	return nil
}

func (s *Stage) addMirror(ctx context.Context) error {
	current, err := s.Cluster.Mesh.ReadLayout(ctx)
	if err != nil {
		return err
	}
	next, err := current.AddMirror(s.mirror.URL)
	if err != nil {
		return err
	}
	return s.Cluster.Mesh.WriteLayout(ctx, next)
}

// mirrorOf serves parts straight from the files, which spares the host another copy.
func mirrorOf(files []client.Data) http.Handler {
	paths := map[string]http.HandlerFunc{}
	for _, data := range files {
		index := ident.Hash(data.Index)
		paths[pack.MirrorPath(index, index)] = func(w http.ResponseWriter, _ *http.Request) {
			_, _ = w.Write(data.PartHashes.Encode()) // The machine may have left.
		}
		for number, hash := range data.PartHashes {
			paths[pack.MirrorPath(index, hash)] = func(w http.ResponseWriter, r *http.Request) {
				file, err := os.Open(data.Path)
				if err != nil {
					http.Error(w, err.Error(), http.StatusInternalServerError)
					return
				}
				defer func() { _ = file.Close() }() // It was only read.
				offset, size := data.Part(number)
				http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(file, offset, size))
			}
		}
	}
	mux := http.NewServeMux()
	for path, serve := range paths {
		mux.Handle("GET /"+path, serve)
	}
	return mux
}
