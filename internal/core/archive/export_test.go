package archive

// GetMonth is getMonth.
var GetMonth = getMonth
