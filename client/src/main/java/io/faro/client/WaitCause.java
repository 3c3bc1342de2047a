package io.faro.client;

/** Why a task waited. A wait with several causes counts for the one declared last. */
public enum WaitCause {
  /** For acknowledgements. */
  PUSH,
  /** For a server's buffer space. */
  FLOW_CONTROL,
  /** For blocks that had to move to another server, or had none. */
  WRITE_REDIRECT,
  /** For blocks from available servers. */
  FETCH,
  /** For blocks whose server had failed or was unavailable. */
  READ_UNAVAILABLE
}
