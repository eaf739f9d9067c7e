package tuning

import "testing"

func TestFindMapping(t *testing.T) {
	const mappings = "00400000-00f49000 r-xp 00000000 fe:00 9978385 /bin/treecast\n\n3ca40000-3ca98000 rw-p 00000000 00:00 0\n"
	for address, expected := range map[uintptr][2]uintptr{0x400000: {0x400000, 0xb49000}, 0x3ca97fff: {0x3ca40000, 0x58000}, 0xf49000: {}} {
		if start, size := findMapping(mappings, address); [2]uintptr{start, size} != expected {
			t.Errorf("%#x is in %#x bytes from %#x; expected %#x", address, size, start, expected)
		}
	}
}
