package guardd

import (
	"testing"

	"splay/test/fulldisk"
)

func TestANodeCanBeTakenBackOnAFullDisk(t *testing.T) {
	if !fulldisk.Apart(t) {
		return
	}
	dir := t.TempDir()
	for _, givenBack := range []bool{false, true, false} {
		var err error
		fulldisk.While(t, func() { err = MarkUnlimited(dir, givenBack) })
		if err != nil || !Unlimited(dir) || GivenBack(dir) != givenBack {
			t.Errorf("marked with %t, it is unlimited: %t, and given back: %t: %v", givenBack, Unlimited(dir), GivenBack(dir), err)
		}
	}
}
