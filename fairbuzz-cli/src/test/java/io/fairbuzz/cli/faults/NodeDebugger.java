package io.fairbuzz.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.Method;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import io.fairbuzz.loadtest.faults.NodeProcess;
import java.util.List;
import java.util.Map;

/** Stops a node's thread at a chosen method through the Java debug interface, so the server needs no fault hooks. */
final class NodeDebugger {
    static final String JVM_OPTION = "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,address=127.0.0.1:0";

    private final VirtualMachine machine;

    NodeDebugger(NodeProcess node) throws Exception {
        AttachingConnector connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(candidate -> candidate.name().equals("com.sun.jdi.ProcessAttach"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = connector.defaultArguments();
        arguments.get("pid").setValue(String.valueOf(node.getPid()));
        machine = connector.attach(arguments);
    }

    /** Once enabled, the result suspends the next thread that enters the method, whose class must be loaded. */
    BreakpointRequest createBreakpoint(String className, String methodName) {
        List<Method> methods = machine.classesByName(className).stream()
                .flatMap(type -> type.methodsByName(methodName).stream())
                .toList();
        assertThat(methods)
                .as("loaded methods named %s.%s", className, methodName)
                .hasSize(1);
        BreakpointRequest request = machine.eventRequestManager()
                .createBreakpointRequest(methods.getFirst().location());
        request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        request.addCountFilter(1);
        return request;
    }

    /** Waits for a breakpoint. {@link EventSet#resume} on the result lets its thread continue. */
    EventSet awaitBreakpoint() throws InterruptedException {
        EventSet events = machine.eventQueue().remove(FaultFixture.TIMEOUT.toMillis());
        assertThat(events).as("debugger events").hasOnlyElementsOfType(BreakpointEvent.class);
        return events;
    }
}
