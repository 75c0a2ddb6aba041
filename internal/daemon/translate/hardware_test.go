package translate

import (
	"reflect"
	"testing"
	"time"

	"splay/internal/base/site"
)

// A field that the API dropped would make a node look changed at each check-in.
func TestEveryFieldOfTheHardwareSurvivesTheAPI(t *testing.T) {
	var sent site.Hardware
	fields := reflect.ValueOf(&sent).Elem()
	for i := range fields.NumField() {
		switch field := fields.Field(i); {
		case field.Type() == reflect.TypeFor[time.Duration]():
			field.SetInt(int64(i+1) * int64(time.Millisecond))
		case field.CanInt():
			field.SetInt(int64(i + 1))
		case field.CanFloat():
			field.SetFloat(float64(i+1) / 100)
		default:
			field.SetBool(true)
		}
	}
	if got := Hardware(HardwareMessage(sent)); got != sent {
		t.Errorf("sent %+v\n got %+v", sent, got)
	}
}
