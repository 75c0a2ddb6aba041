package remote

import (
	"fmt"

	"splay/internal/base/site"
)

// passUmask keeps a job's files as private as those that this shell makes. A umask
// that is laxer than the usual one is not passed on, since groups differ between machines.
func (j *jobFile) passUmask(mask int) {
	_, given := j.Env[site.UmaskVariable]
	if len(j.Command) > 0 && !given && mask&^site.UsualUmask != 0 {
		put((*map[string]string)(&j.Env), site.UmaskVariable, fmt.Sprintf("%03o", mask|site.UsualUmask))
	}
}
