package runner

import (
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"

	"splay/internal/base/site"
)

// setUmask gives this process the job's umask. A job that names none gets the usual one, or the agent's where that is stricter.
func (l *launch) setUmask() error {
	text := l.Env[site.UmaskVariable]
	if text == "" {
		agents := unix.Umask(site.UsualUmask)
		unix.Umask(agents | site.UsualUmask)
		return nil
	}
	mask, err := strconv.ParseUint(text, 8, 9)
	if err != nil {
		return fmt.Errorf("%s: %.32q is not an octal number from 0 to 777", site.UmaskVariable, text)
	}
	unix.Umask(int(mask))
	return nil
}
