package io.faro.testing.simulation;

/** A simulated cluster did not do what the operator's steps require. */
final class SimulationFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  SimulationFailure(String message) {
    super(message);
  }
}
