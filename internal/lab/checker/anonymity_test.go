package checker

import "testing"

func TestWilsonInterval(t *testing.T) {
	if actual, expected := NewNamedShare("combined", 10, 100, 100).String(), "10.0% (5.5 to 17.4, n=100)"; actual != expected {
		t.Errorf("10 of 100 is %s; expected %s", actual, expected)
	}
}
