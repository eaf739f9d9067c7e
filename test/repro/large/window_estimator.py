"""Names the sender of each anonymous channel from observations.jsonl alone.

A colluder in the delay layer, or in the next one, sees in which round a delayed cell was emitted and in
which round it merges. If few cover windows merge in that round, the cell probably is a copy of a broadcast
that is attempted then. The estimator propagates each such cell backward to a distribution over senders,
and multiplies the likelihood ratios over the attempts of a channel. It measures the rate of cover in the log.
It assumes that each broadcast of a channel is submitted when its predecessor is accepted.
"""

import collections
import json
import math
import random
import statistics

UNSEEN = -1  # The members whose first hop was honest in a round.
WINDOW_FAILURE_PROBABILITY = 0.4
MIN_COVER_WINDOW_COUNT = 0.03


def decode_set(words):
    return {32 * index + bit for index, word in enumerate(words or []) for bit in range(32) if word >> bit & 1}


def add_scaled(target, distribution, weight):
    for sender, probability in distribution.items():
        target[sender] = target.get(sender, 0) + weight * probability


class RoundTracer:
    """Propagates the cells of one round backward through colluders and honest batches."""

    def __init__(self, record, colluders, delay_layer):
        self.colluders, self.present = colluders, decode_set(record["present"])
        cells = [cell for cell in record["cells"] or [] if cell["layer"] <= delay_layer]
        self.cell_by_output = {(cell["layer"], cell["output"]): cell for cell in cells}
        self.unseen = self.present - {cell["parent"] for cell in cells if cell["layer"] == 1}
        self.bodies_by_duty = collections.defaultdict(list)
        for hop in record["hops"] or []:
            if hop.get("is_sent") and hop["layer"] <= delay_layer:
                self.bodies_by_duty[hop["layer"], hop["child"]].append(hop["body"])
        self.honest_input_counts, self.honest_output_counts, self.layer_distributions = {}, {}, {1: {UNSEEN: 1}}
        for layer in range(2, delay_layer + 1):
            in_layer = [cell for cell in cells if cell["layer"] == layer]
            honest_count = sum(cell["parent"] not in colluders for cell in in_layer)
            self.honest_input_counts[layer] = max(honest_count / max(len({cell["relay"] for cell in in_layer}), 1), 1)
            self.honest_output_counts[layer - 1] = max(honest_count * (len(self.present) / len(colluders) - 1), 1)

    def mix_cells(self, layer, bodies, unknown_count):
        """Returns the mean distribution of the colluders' bodies for layer and of unknown_count honest cells."""
        sources = [source for body in bodies if (source := self.cell_by_output.get((layer - 1, body)))]
        distribution, cell_count = {}, len(sources) + unknown_count
        add_scaled(distribution, self.trace_layer(layer - 1), unknown_count / cell_count)
        for source in sources:
            add_scaled(distribution, self.trace_cell(layer - 1, source["parent"], source["input"]), 1 / cell_count)
        return distribution

    def trace_layer(self, layer):
        """Returns the distribution of the sender of a cell that left an unknown honest relay of layer."""
        if layer not in self.layer_distributions:
            bodies = [body for (duty_layer, relay), bodies in self.bodies_by_duty.items()
                      if duty_layer == layer and relay not in self.colluders for body in bodies]
            self.layer_distributions[layer] = self.mix_cells(layer, bodies, self.honest_output_counts[layer - 1])
        return self.layer_distributions[layer]

    def trace_cell(self, layer, parent, body):
        """Returns the distribution of the sender of the cell with this body that parent sent to layer."""
        if layer == 1:
            return {parent: 1}
        if parent in self.colluders:
            source = self.cell_by_output.get((layer - 1, body))
            return self.trace_cell(layer - 1, source["parent"], source["input"]) if source else {UNSEEN: 1}
        if layer == 2:
            return {UNSEEN: 1}
        return self.mix_cells(layer - 1, self.bodies_by_duty.get((layer - 1, parent), []), self.honest_input_counts[layer - 1])


class ColluderLog:
    def __init__(self, path):
        self.copies_by_release_round = collections.defaultdict(list)
        self.release_rounds_by_tag = collections.defaultdict(dict)
        self.round_numbers, self.online_members, tracers = [], set(), {}
        with open(path) as lines:
            header = json.loads(next(lines))["header"]
            self.parameters, self.colluders = header["parameters"], decode_set(header["colluders"])
            self.round_ms, self.window = self.parameters["round_ms"], self.parameters["merge_window"]
            self.tree_ms = sum(self.parameters["slot_ms"] + self.parameters["branch_slot_ms"] * (count - 1)
                               for count in [1] + self.parameters["fanout"][1:])
            self.tree_ms += max(self.parameters.get("first_slot_ms", 0) - self.parameters["slot_ms"], 0)
            for line in lines:
                if line.startswith('{"round"'):
                    self.add_round(json.loads(line)["round"], tracers)
                elif line.startswith('{"message"'):
                    self.add_message(json.loads(line)["message"])

    def add_round(self, record, tracers):
        number, delay_layer = record["number"], self.parameters["merge_layer"] - 2
        self.round_numbers.append(number)
        tracers[number] = RoundTracer(record, self.colluders, delay_layer)
        tracers.pop(number - 4 * self.window, None)
        self.online_members |= tracers[number].present
        for cell in record["cells"] or []:
            if cell.get("child_delay"):
                emission_round, release_round = number, number + cell["child_delay"]
            elif cell.get("delay") and cell["parent"] not in self.colluders:
                emission_round, release_round = number - cell["delay"], number
            else:
                continue
            if tracer := tracers.get(emission_round):
                distribution = tracer.trace_cell(cell["layer"], cell["parent"], cell["input"])
                self.copies_by_release_round[release_round].append((distribution, tracer.unseen, len(tracer.present)))

    def add_message(self, message):
        times = sorted(time_ms for time_ms in message["announced_ms"] or [] if time_ms)
        if times:
            release_ms = message["hour"] * 3_600_000 + times[0] - self.tree_ms
            self.release_rounds_by_tag[message["tag"]][message["sequence"]] = (release_ms + 100) // self.round_ms


def infer_attempts(log):
    """Returns, for each tag, the probability that it had a window that ends in each round."""
    retry_period = math.ceil((log.tree_ms + log.parameters["retry_delay_ms"] - 100) / log.round_ms) + log.window - 1
    min_distance = (log.tree_ms + 11000) // log.round_ms + log.window - 1
    attempts = {}
    for tag, release_rounds in log.release_rounds_by_tag.items():
        attempts[tag] = {}
        for sequence, release_round in release_rounds.items():
            previous_round = release_rounds.get(sequence - 1)
            for failure_count in range(20):
                attempt_round = release_round - failure_count * retry_period
                if previous_round is None and failure_count < 4:
                    attempts[tag][attempt_round] = WINDOW_FAILURE_PROBABILITY ** failure_count
                elif failure_count == 0 or previous_round is not None and attempt_round >= previous_round + min_distance:
                    attempts[tag][attempt_round] = 1
    return attempts


def guess_senders(path, round_offset=0):
    """Returns the likeliest sender of each tag, and the share of delayed cells in the busiest phase.

    A round_offset other than 0 uses the cells of other rounds, which is a negative control."""
    log = ColluderLog(path)
    attempts, attempt_counts = infer_attempts(log), collections.Counter()
    for probabilities in attempts.values():
        attempt_counts.update(probabilities)
    rounds = range(min(attempt_counts), max(attempt_counts) + 1)
    idle_counts = [statistics.mean(len(log.copies_by_release_round[number]) for number in rounds
                                   if number % log.window == phase and number not in attempt_counts)
                   for phase in range(log.window)]
    colluder_share = len(log.colluders) / len(log.online_members)
    seen_copies_per_window = 1.35 * log.parameters["min_copy_count"] * (1 - colluder_share) * (1 - (1 - colluder_share) ** 2)
    suspects, guesses = sorted(log.online_members - log.colluders), {}
    random.Random(1).shuffle(suspects)
    for tag, probabilities in attempts.items():
        scores = dict.fromkeys(suspects, 0.0)
        for number, probability in probabilities.items():
            other_count = attempt_counts[number] - probability + max(
                idle_counts[number % log.window] / seen_copies_per_window, MIN_COVER_WINDOW_COUNT)
            own_share = probability / (probability + other_count)
            for distribution, unseen, present_count in log.copies_by_release_round[number + round_offset]:
                unseen_probability = distribution.get(UNSEEN, 0) / max(len(unseen), 1)
                for suspect in suspects:
                    sender_probability = distribution.get(suspect, 0) + (unseen_probability if suspect in unseen else 0)
                    scores[suspect] += math.log(1 - own_share + own_share * present_count * sender_probability)
        guesses[tag] = max(suspects, key=scores.get)
    return guesses, max(idle_counts) / sum(idle_counts)
