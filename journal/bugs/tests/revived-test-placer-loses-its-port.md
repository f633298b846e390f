# A test's revived placer loses its port

Found by CI on a busy machine: `TestATaskThatFailsDuringAnOutageIsReportedAndNotRunAgain` panicked with "address already in use".
Package `edgetest` gave placers ephemeral ports, and any socket on the machine could take one between a placer's stop and its revival.
They now come from `porttest`, whose own tests show that a port stays reserved. The product was not at fault.
