package nvml

import "splay/internal/power/sense"

// Busy returns those of the survey's cards on which a process computes, or that draw more than an idle card can.
// The draw shows work that the driver does not list, such as graphics. It changes nothing about the cards.
func (s *Survey) Busy(node Node) (busy []int) {
	answers, _ := each(node.Count(), func(accelerator int) (bool, error) {
		if err := s.Errors[accelerator]; err != nil {
			return false, err
		}
		pids, _ := node.Processes(accelerator) // an old driver lists none
		return len(pids) > 0 || sense.Busy(node.Watts(accelerator), &s.Hardware), nil
	})
	for accelerator, isBusy := range answers {
		if isBusy {
			busy = append(busy, accelerator)
		}
	}
	return busy
}
