package volunteer

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"capline/internal/base/sleep"
)

// A session outlasts a worker that is killed or suspended, and such a worker can restore nothing.
// So a second process, the keeper, gives the session its weight back whenever it is not the worker's.

// keeperName stands in place of the program's name. It lacks that name, so that killing by name spares the keeper.
const keeperName = "session-priority-keeper"

func init() {
	if len(os.Args) == 2 && os.Args[0] == keeperName {
		before, err := strconv.Atoi(os.Args[1])
		if err != nil || keepSession(os.Getppid(), before) != nil {
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// keepSession returns once the worker's end has closed the keeper's input.
func keepSession(worker, before int) error {
	alive, ended := context.WithCancel(context.Background())
	go func() {
		defer ended()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	for lowered := true; ; {
		lives := sleep.For(alive, time.Second)
		owns, _ := ownsSession(worker) // One that has gone owns none.
		var err error
		switch owns = owns && lives; {
		case owns && !lowered:
			err = setSessionNiceness(sessionNiceness)
		case !owns && lowered:
			err = setSessionNiceness(before)
		}
		if !lives {
			return err
		} else if err == nil {
			lowered = owns
		}
	}
}

// startKeeper returns what ends the keeper, and leaves the session as it is.
func startKeeper(before int) (stop func(), _ error) {
	ctx, kill := context.WithCancel(context.Background())
	keeper := exec.CommandContext(ctx, "/proc/self/exe")
	keeper.Args, keeper.Env = []string{keeperName, strconv.Itoa(before)}, []string{"GOMAXPROCS=1"}
	keeper.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // A shell signals the worker's whole group.
	_, err := keeper.StdinPipe()
	if err == nil {
		err = keeper.Start()
	}
	return func() {
		kill()
		_ = keeper.Wait() // It was killed, or never started.
	}, err
}
