package smilog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/text/encoding/unicode"
)

func answerOf(series ...string) string {
	return `{"status":"success","data":{"resultType":"matrix","result":[` + strings.Join(series, ",") + `]}}`
}

// seriesOf returns a series with a value every 15 s, but for those that are empty.
func seriesOf(metric, labels string, values ...string) string {
	var pairs []string
	for i, value := range values {
		if value != "" {
			pairs = append(pairs, fmt.Sprintf(`[%d,%q]`, 1741996800+15*i, value))
		}
	}
	return fmt.Sprintf(`{"metric":{"__name__":%q,%s},"values":[%s]}`, metric, labels, strings.Join(pairs, ","))
}

func TestTheSameSeriesFromPrometheusAndGrafana(t *testing.T) {
	const first, second = 1741996800 * time.Second, 1741996815 * time.Second
	want := []GPU{
		{Name: "n1:0", Node: "n1", Samples: []Sample{{first, 650}, {second, 150}}},
		{Name: "n2:0", Node: "n2", Samples: []Sample{{first, 1020}, {second, 70.5}}},
	}
	const one, two = `"gpu":"0","UUID":"a","Hostname":"n1"`, `"gpu":"0","UUID":"b","Hostname":"n2"`
	a, b := seriesOf(dcgmPower, one, "650", "150"), seriesOf(dcgmPower, two, "1020", "70.5")
	const formatted = "\r\n2025-03-15 00:00:00,650 W,1.02 kW\r\n2025-03-15 00:00:15,150 W,70.5 W"
	const legends = `"Time","n1 - GPU 0","n2 - GPU 0"`
	excel, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(legends+formatted, ",", "\t"))
	for name, text := range map[string]string{
		"query_range":       answerOf(a, b),
		"a new pod":         answerOf(seriesOf(dcgmPower, one+`,"pod":"y"`, "", "150"), b, seriesOf(dcgmPower, one+`,"pod":"x"`, "650")),
		"MIG instances":     answerOf(a, seriesOf(dcgmPower, one+`,"GPU_I_ID":"7"`, "651", "149"), b),
		"a new exporter":    answerOf(seriesOf(dcgmPower, one, "650"), b, seriesOf(dcgmPower, `"gpu":"0","UUID":"a","Hostname":"n9"`, "", "150")),
		"one host name":     answerOf(a, strings.Replace(b, `"Hostname":"n2"`, `"Hostname":"n1","instance":"n2"`, 1)),
		"other metrics":     answerOf(seriesOf("DCGM_FI_DEV_GPU_TEMP", one, "56"), a, b, seriesOf("DCGM_FI_DEV_POWER_MGMT_LIMIT", one, "700")),
		"instant preferred": answerOf(seriesOf(dcgmPower, one, "1"), strings.ReplaceAll(a+","+b, dcgmPower, dcgmPower+"_INSTANT")),
		"blanks":            answerOf(seriesOf(dcgmPower, one, "650", "150", "NaN", "140737488355328"), b),
		"Grafana":           "\ufeff" + legends + formatted,
		"for Excel":         "sep=;\r\n" + strings.ReplaceAll(legends+formatted, ",", ";"),
		"in UTF-16":         excel,
		"unformatted":       legends + "\r\n1741996800000,650,1020\r\n1741996815000,150,70.5\r\n1741996830000,undefined,\r\n",
		"the host last":     `"Time","GPU 0 (n1)","GPU 0 (n2)"` + formatted,
		"no legend": `"Time","DCGM_FI_DEV_POWER_USAGE{Hostname=""n1"", gpu=""0"", modelName=""NVIDIA H100""}",` +
			`"{__name__=""DCGM_FI_DEV_POWER_USAGE"", gpu=""0"", hostname=""n2""}"` + formatted,
	} {
		t.Run(name, func(t *testing.T) {
			got, err := Read(strings.NewReader(text), Options{})
			if err != nil {
				t.Fatal(err)
			}
			if diff := cmp.Diff(want, got.GPUs, cmpopts.IgnoreFields(GPU{}, "UUID")); diff != "" || !got.Joined || IsOtherJSON([]byte(text)) {
				t.Error(diff)
			}
		})
	}
	for _, header := range []string{`"Time","GPU 0","GPU 0"`, `"Time"," - GPU 0"," - GPU 0"`, `"Time","GPU 0 1","GPU 0 2"`, `"Time","10.0.0.1:9400 GPU 0","10.0.0.2:9400 GPU 0"`, `"Time","gpu1 - GPU 0","gpu2 - GPU 0"`} {
		got, err := Read(strings.NewReader(header+formatted), Options{})
		if err != nil || !got.Joined || !cmp.Equal(want, got.GPUs, cmpopts.IgnoreFields(GPU{}, "Name", "Node")) {
			t.Errorf("%s: %+v, %v", header, got, err)
		}
	}
}

func TestSeriesThatAreNotEachCardsDrawAreRefused(t *testing.T) {
	whole := answerOf(seriesOf(dcgmPower, `"gpu":"0"`, "650"))
	for text, want := range map[string]string{
		answerOf(): "found no series",
		answerOf(seriesOf("", `"Hostname":"n1"`, "5000")):             "not for a sum",
		answerOf(seriesOf("DCGM_FI_DEV_GPU_UTIL", `"gpu":"0"`, "99")): "not known to be a GPU's power",
		answerOf(seriesOf(dcgmPower, `"gpu":"0"`, "6x5")):             "not a number of watts",
		whole[:len(whole)-9]: "not one whole answer",
		answerOf(strings.Repeat(seriesOf(dcgmPower, `"gpu":"0"`, "650")+",", 2000)): "not one whole answer",
		whole + whole: "not one whole answer",
		`{"status":"error","errorType":"bad_data","error":"exceeded maximum resolution"}`:    "exceeded maximum resolution",
		`{"status":"success","data":{"resultType":"vector","result":[]}}`:                    "query_range",
		"Time,n1 - GPU 0,n2 - GPU 0\n2025-03-15 00:00:00,56 °C,57 °C\n":                      "not a number of watts",
		`"Time","DCGM_FI_DEV_GPU_TEMP{gpu=""0""}"` + "\n1741996800000,56\n":                  "not known to be a GPU's power",
		"Time,GPU 0 temp,GPU 0 util\n2025-03-15 00:00:00,56,99\n2025-03-15 00:00:01,56,99\n": "no column known",
	} {
		if _, err := Read(strings.NewReader(text), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.200s: got %v, want %q", text, err, want)
		}
	}
}
