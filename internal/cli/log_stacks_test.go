package cli

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"
)

func TestAHandlersPanicIsLoggedWithoutArguments(t *testing.T) {
	var log bytes.Buffer
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("broken") }))
	server.Config.ErrorLog = slog.NewLogLogger(new(app).logTo(&log).Handler(), slog.LevelWarn)
	server.Start()
	if response, err := server.Client().Get(server.URL); err == nil {
		t.Errorf("the handler answered: %v", response.Body.Close())
	}
	server.Close()
	if !bytes.Contains(log.Bytes(), []byte("log_stacks_test.go")) || regexp.MustCompile(`[^+]0x`).Match(log.Bytes()) {
		t.Errorf("the log has a value, or lacks the stack: %s", &log)
	}
}
