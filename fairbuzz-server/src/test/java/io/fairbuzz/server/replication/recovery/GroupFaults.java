package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.server.replication.recovery.SimulatedNode.Disk;
import io.fairbuzz.server.replication.recovery.SimulatedNode.Machine;
import io.fairbuzz.server.replication.recovery.SimulatedNode.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Injects the faults and operator actions of a {@link GroupSimulation}. Each seed draws its own weights, and omits some kinds. Any
 * number of nodes can be lost, but at most a minority has an old or empty disk at a time.
 */
final class GroupFaults {
    private record Action(String name, Consumer<SimulatedNode> effect) {}

    private final GroupSimulation simulation;
    private final SimulatedOperator operator;
    private final Random random;
    private final List<Action> weightedActions = new ArrayList<>();
    private final int meanGapSteps;

    GroupFaults(GroupSimulation simulation, SimulatedOperator operator) {
        this.simulation = simulation;
        this.operator = operator;
        random = simulation.random;
        meanGapSteps = 2 + random.nextInt(8);
        simulation.lossProbability = random.nextInt(3) * 0.05;
        addAction("start", 8, 16, simulation::startNode);
        addAction("heal", 1, 4, _ -> simulation.brokenLinks.clear());
        addAction("isolate", 0, 3, simulation::isolateNode);
        addAction("break a link", 0, 2, node -> simulation.brokenLinks.add(List.of(node.id, selectNode().id)));
        addAction("kill", 0, 3, node -> node.replica = null);
        addAction("stop", 0, 4, this::stopNode);
        addAction("reboot with a copy", 0, 2, this::rebootAndRestoreLater);
        addAction("confirm the disk", 0, 3, operator::confirmDisk);
        addAction("reboot", 0, 2, this::rebootNode);
        addAction("copy the disk", 0, 3, node -> node.diskCopies.add(node.disk.createCopy()));
        addAction("restore a disk copy", 0, 3, this::restoreDiskCopy);
        addAction("empty the disk", 0, 1, node -> replaceDisk(node, new Disk(simulation.mappedReplicas)));
        addAction("move to another machine", 0, 2, this::moveNode);
        addAction("return to a former machine", 0, 2, this::returnNode);
        addAction("delete the commit file", 0, 1, this::deleteCommitFile);
        addAction("lose", 0, 1, this::loseNode);
        addAction("replace a member", 0, 2, operator::replaceMember);
        addAction("delete a removed replica", 0, 2, _ -> operator.deleteRemovedReplicas());
        addAction("run recover", 1, 4, _ -> operator.recoverGroup(random.nextInt(5) == 0, random.nextInt(4) != 0));
    }

    private void addAction(String name, int minWeight, int maxWeight, Consumer<SimulatedNode> effect) {
        weightedActions.addAll(Collections.nCopies(random.nextInt(minWeight, maxWeight + 1), new Action(name, effect)));
    }

    /** Half of the actions are followed by another one at once, and half of those on the same node. */
    void injectFault() {
        if (random.nextInt(meanGapSteps) != 0) {
            return;
        }
        SimulatedNode node = selectNode();
        do {
            SimulatedNode target = node;
            Action action = selectElement(weightedActions);
            simulation.trace(() -> action.name() + " " + target.id);
            action.effect().accept(target);
            node = random.nextBoolean() && !node.lost ? node : selectNode();
        } while (random.nextBoolean());
    }

    private SimulatedNode selectNode() {
        return selectElement(
                simulation.nodes.values().stream().filter(node -> !node.lost).toList());
    }

    private <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void stopNode(SimulatedNode node) {
        if (node.replica != null) {
            node.replica.storeShutdownToken();
            node.replica = null;
        }
        if (random.nextBoolean()) {
            node.diskCopies.add(node.disk.createCopy());
        }
        if (random.nextBoolean()) {
            rebootNode(node);
        }
    }

    /** Random faults rarely line up for this: a node stops, starts and stops again while the links change, and returns with its first disk. */
    private void rebootAndRestoreLater(SimulatedNode node) {
        isolateOnly(selectNode());
        stopNode(node);
        Disk copy = node.disk.createCopy();
        isolateOnly(selectNode());
        simulation.startNode(node);
        simulation.runSteps(15);
        operator.confirmDisk(node);
        simulation.runSteps(15);
        if (replaceDisk(node, copy)) {
            rebootNode(node);
            isolateOnly(selectNode());
            simulation.startNode(node);
        }
    }

    private void isolateOnly(SimulatedNode node) {
        simulation.brokenLinks.clear();
        simulation.isolateNode(node);
    }

    private void rebootNode(SimulatedNode node) {
        node.replica = null;
        node.memory = new Memory();
    }

    private void restoreDiskCopy(SimulatedNode node) {
        if (!node.diskCopies.isEmpty()
                && replaceDisk(node, selectRecent(node.diskCopies).createCopy())
                && random.nextBoolean()) {
            rebootNode(node);
        }
    }

    private <T> T selectRecent(List<T> elements) {
        return random.nextBoolean() ? elements.getLast() : selectElement(elements);
    }

    /** Returns false, and changes nothing, if a majority of the disks could then be old. */
    private boolean replaceDisk(SimulatedNode node, Disk disk) {
        long otherOldCount = simulation.nodes.values().stream()
                .filter(other -> other != node && other.diskOld && !other.lost)
                .count();
        if (otherOldCount >= simulation.mappedReplicas.size() / 2) {
            return false;
        }
        simulation.countEvent("old disk", () -> node.id);
        node.replica = null;
        node.disk = disk;
        node.diskOld = true;
        return true;
    }

    private void moveNode(SimulatedNode node) {
        node.formerMachines.add(new Machine(node.disk, node.memory));
        node.disk = node.disk.createCopy();
        rebootNode(node);
    }

    private void returnNode(SimulatedNode node) {
        Machine current = new Machine(node.disk, node.memory);
        Machine former = node.formerMachines.isEmpty() ? null : selectRecent(node.formerMachines);
        if (former != null && replaceDisk(node, former.disk())) {
            node.memory = former.memory();
            node.formerMachines.remove(former);
            node.formerMachines.add(current);
        }
    }

    /** Leaves a disk like that of a release before 0.4.0. */
    private void deleteCommitFile(SimulatedNode node) {
        node.replica = null;
        node.disk.commitPosition = LogPosition.EMPTY;
    }

    private void loseNode(SimulatedNode node) {
        boolean hasOtherReplica = simulation.mappedReplicas.stream()
                .anyMatch(nodeId -> !nodeId.equals(node.id) && !simulation.nodes.get(nodeId).lost);
        if (hasOtherReplica) {
            simulation.countEvent("lost node", () -> node.id);
            node.replica = null;
            node.lost = true;
        }
    }
}
