package io.faro.client;

/**
 * A write failed because the application stores more than its quota, or the disks of all servers
 * are full. A new attempt can succeed only after shuffles have been deleted.
 */
public final class OutOfSpaceException extends FaroException {
  private static final long serialVersionUID = 1L;

  public OutOfSpaceException(String message) {
    super(message);
  }
}
