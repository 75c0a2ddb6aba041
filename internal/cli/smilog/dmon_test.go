package smilog

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

func TestDCGMsTableIsReadUnderItsOwnHeadings(t *testing.T) {
	want := []GPU{{Name: "0", Samples: []Sample{{0, 600}, {time.Second, 200}}}, {Name: "1", Samples: []Sample{{0, 70}, {time.Second, 80}}}}
	const header, first, second = "#Entity   TMPTR   POWER   SMCLK   \nID        C       W       \n",
		"GPU 0     56      600.000 1980    \nGPU 1     31      70.000  N/A     \n",
		"GPU 0     57      200.000 1980    \nGPU 1     31      80.000  345     \n"
	for name, text := range map[string]string{
		"as written":         header + first + second,
		"headed again":       header + first + header + second + "\n\ndmon was stopped do to receiving a signal\n",
		"without padding":    strings.NewReplacer("    \n", "\n", "   \n", "\n").Replace(header + first + second),
		"from Windows":       strings.ReplaceAll(header+first+second, "\n", "\r\n"),
		"with MIG":           header + first + "GPU-I 0   N/A     600.000 N/A\nGPU-CI 3  N/A     600.000 N/A\nSwitch 1  40  90.000  N/A\n" + second,
		"of DCGM 2":          "# Entity  TMPTR  POWER  SMCLK\n      Id  C  W\n" + strings.ReplaceAll(first+second, "GPU", "   GPU"),
		"the power alone":    "#Entity POWER \nID W \nGPU 0 600 \nGPU 1 70 \nGPU 0 200 \nGPU 1 80 \n",
		"the quicker sensor": "#Entity POWER POWINST\nID W W\nGPU 0 1 600\nGPU 1 1 70\nGPU 0 1 200\nGPU 1 1 80\n",
		"with commas":        "#Entity,TMPTR,POWER,\nID,C,W,\nGPU,0,56,600,\nGPU,1,31,70,\nGPU,0,56,200,\nGPU,1,31,80,\n",
	} {
		log, err := Read(strings.NewReader(text), Options{Interval: time.Second})
		if err != nil || !cmp.Equal(want, log.GPUs) {
			t.Errorf("%s: got %v, %v", name, log, err)
		}
	}
}

func TestATableWhoseValuesAreNotOneWordEachIsRefused(t *testing.T) {
	for _, text := range []string{
		"#Entity DVNAM        POWER   TMPTR \nID W C \nGPU 0   Tesla 100    600.000 56 \n",
		"#Entity SRNUM        POWER   TMPTR \nID W C \nGPU 0                600.000 56 \n",
		"# gpu  name  pwr  gtemp \n# Idx  -  W  C \n  0  Tesla 100  600  56 \n",
	} {
		if _, err := Read(strings.NewReader(text), Options{Interval: time.Second}); err == nil || !strings.Contains(err.Error(), "headings") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestAColumnMayBeNamedWithOrWithoutItsUnit(t *testing.T) {
	for _, c := range []struct {
		headings, column string
		watts            float64 // 0 for a refusal
	}{
		{"power.draw [W], module.power.draw.instant [W]", "module.power.draw.instant", 2000},
		{"power.draw [W], module.power.draw.instant [W]", "power.draw", 1000},
		{"fan, Board (mW)", "board", 2},
		{"fan, board", "board [mW]", 2},
		{"board, board_w", "board", 1000},
		{"board_mw, board_w", "board", 0},
		{"fan, board [mW]", "board [W]", 0},
	} {
		text := "time_s, " + c.headings + "\n0, 1000, 2000\n1, 1000, 2000\n"
		log, err := Read(strings.NewReader(text), Options{Columns: []string{c.column}})
		if (err != nil) != (c.watts == 0) || err == nil && log.GPUs[0].Samples[0].Watts != c.watts {
			t.Errorf("%q of %q: got %v, %v", c.column, c.headings, log, err)
		}
	}
}
