package cli

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"capline/internal/worker/agent"
	"capline/internal/worker/autostart"
	"capline/internal/worker/volunteer"
)

// An installation is what `worker install` and `worker uninstall` print.
type installation struct {
	File      string   `json:"file"`
	Installed bool     `json:"installed"`
	Caveats   []string `json:"caveats,omitempty"`
}

func (a *workerCommands) installCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: "install", Short: "Start the worker with the machine, from now on", Example: "  capline worker install", Args: cobra.NoArgs,
		Long: "Start the worker now, and with the machine from now on: by a systemd user unit on Linux, a launch agent on macOS,\n" +
			"and a scheduled task on Windows. Join first, with `capline worker INVITATION`, and put the program where it will stay.",
		RunE: func(cmd *cobra.Command, _ []string) error {
			folder, service, err := a.workerService(*dir)
			if err != nil {
				return err
			}
			status, err := volunteer.Tell(cmd.Context(), folder, volunteer.Request{Order: volunteer.Report}, nil)
			if err != nil {
				return err
			}
			_, notYet := os.Stat(service.Path)
			if status.State != agent.Stopped && notYet != nil {
				return errors.New("the worker is running, and only one can run from its folder: stop it with Ctrl-C or `capline worker drain`, and install it then")
			}
			caveats, err := service.Install(cmd.Context())
			if err != nil {
				return fmt.Errorf("the worker is not installed: %w", err)
			}
			return a.emit(installation{service.Path, true, caveats}, func(p *page) {
				p.linef("The worker starts now, and %s. `capline worker uninstall` undoes that.", service.Starts)
				for _, caveat := range caveats {
					p.linef("%s.", caveat)
				}
				p.row("File", service.Path)
				if service.Log != "" {
					p.row("Log", service.Log)
				}
			})
		},
	}
}

func (a *workerCommands) uninstallCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: "uninstall", Short: "Stop the installed worker, and no longer start it with the machine", Example: "  capline worker uninstall", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, service, err := a.workerService(*dir)
			if err != nil {
				return err
			}
			said := "The worker no longer starts with the machine. Its folder stays until you run `capline worker leave`."
			if err := service.Uninstall(cmd.Context()); errors.Is(err, autostart.ErrNotInstalled) {
				said = "This worker was not installed."
			} else if err != nil {
				return err
			}
			return a.emit(installation{File: service.Path}, func(p *page) { p.linef("%s", said) })
		},
	}
}

// workerService returns a worker's folder, and the service that would start it.
func (a *workerCommands) workerService(givenDir string) (dir string, _ autostart.Service, _ error) {
	dir, errDir := a.workerDir(givenDir)
	program, errProgram := os.Executable()
	account, errAccount := user.Current()
	home, errHome := os.UserHomeDir()
	config, errConfig := os.UserConfigDir()
	if err := cmp.Or(errDir, errProgram, errAccount, errHome, errConfig); err != nil {
		return dir, autostart.Service{}, err
	}
	worker := autostart.Worker{Name: "capline-worker", Program: program, Dir: dir, Env: keptVariables()}
	if dir != filepath.Join(config, "capline", "worker") {
		worker.Name += fmt.Sprintf("-%.4x", sha256.Sum256([]byte(dir)))
	}
	service, err := autostart.For(runtime.GOOS, worker, autostart.User{Name: account.Username, ID: account.Uid, Home: home, Config: config})
	return dir, service, err
}

// keptVariables returns those without which a service would go round the volunteer's proxy, or take another GPU.
func keptVariables() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, value, _ := strings.Cut(variable, "=")
		return value == "" || !slices.Contains([]string{"ALL_PROXY", "HTTPS_PROXY", "NO_PROXY", "CUDA_VISIBLE_DEVICES"}, strings.ToUpper(name))
	})
}
