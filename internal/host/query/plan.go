package query

import "treecast/internal/host/postings"

// Plan finds the candidates of a query in the search index. It is not safe for concurrent use.
type Plan struct {
	// A plan with operatorSubstring tests keys. The others combine operands.
	operator operator
	operands []Plan
	keys     postings.KeyRange
}

// NewPlan returns nil if the index can exclude no message. tag is empty, or the start of the required tag.
func NewPlan(query Query, tag []byte) *Plan {
	var plan Plan
	if len(tag) > 0 {
		plan.addKeyRange(postings.KeyRange{First: GetTagKey(tag), Last: GetTagKey(tag)})
	}
	if plan.addQuery(new(KeyExtractor), query, false); len(plan.operands) == 0 {
		return nil
	}
	return &plan
}

func (plan *Plan) addKeyRange(keys postings.KeyRange) {
	plan.operands = append(plan.operands, Plan{operator: operatorSubstring, keys: keys})
}

// addQuery adds necessary conditions for query, or for its negation, to a conjunction.
func (plan *Plan) addQuery(extractor *KeyExtractor, query Query, isNegated bool) {
	switch {
	case query.operator == operatorLanguage: // The index has no languages.
	case query.operator == operatorDesk && (isNegated || query.deskName == anyDesk):
	case query.operator == operatorDesk: // The index has each claimed name as a text.
		plan.addQuery(extractor, Query{operator: operatorSubstring, words: [][]byte{foldText([]byte(query.deskName))}}, false)
	case len(query.words) > 0 && isNegated: // Keys collide, so they cannot prove that a text has a term.
	case len(query.words) > 0:
		for _, keys := range extractor.listKeyRanges(query) {
			plan.addKeyRange(keys)
		}
	case query.operator == operatorNot:
		plan.addQuery(extractor, query.operands[0], !isNegated)
	case (query.operator == operatorAnd) != isNegated:
		for _, operand := range query.operands {
			plan.addQuery(extractor, operand, isNegated)
		}
	default:
		alternatives := make([]Plan, len(query.operands))
		for index, operand := range query.operands {
			if alternatives[index].addQuery(extractor, operand, isNegated); len(alternatives[index].operands) == 0 {
				return
			}
		}
		plan.operands = append(plan.operands, Plan{operator: operatorOr, operands: alternatives})
	}
}

// SelectCandidates returns a superset of the matches among the first documentCount documents of block.
func (plan *Plan) SelectCandidates(block *postings.Reader, documentCount int) postings.Set {
	all := postings.NewFullSet(documentCount)
	candidates := plan.selectDocuments(block, all)
	candidates.AddSet(block.SelectDocuments(all, postings.KeyRange{First: UnindexedKey, Last: UnindexedKey}))
	return candidates
}

func (plan *Plan) selectDocuments(block *postings.Reader, candidates postings.Set) (selected postings.Set) {
	switch plan.operator {
	case operatorSubstring:
		return block.SelectDocuments(candidates, plan.keys)
	case operatorOr:
		for index := range plan.operands {
			selected.AddSet(plan.operands[index].selectDocuments(block, candidates))
		}
		return selected
	default:
		for index := range plan.operands {
			if candidates = plan.operands[index].selectDocuments(block, candidates); candidates == (postings.Set{}) {
				// The most selective operands move to the front, so that later blocks need fewer reads.
				decisive := plan.operands[index]
				copy(plan.operands[1:], plan.operands[:index])
				plan.operands[0] = decisive
				break
			}
		}
		return candidates
	}
}
