apiVersion: v2
name: fairbuzz
description: Decides who answered first in live buzzer games, by each player's own reaction time
version: 0.6.0
# From 1.35, a pod carries the zone label of its machine.
kubeVersion: ">=1.35.0-0"
